# A following mirror exited if the other host's LFS server was down

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** During the first pass, in either direction, a 503 or a closed connection ended `mirror --follow` with status 1. With Git LFS 3.3, the message for a 503 had the URL's password in it.
- **Cause:** Only Git's and curl's words counted as an outage. That version of Git LFS prints the URL's fields one by one, which was not redacted.
- **Fix:** The statuses 429, 500 and 502 to 504 in the trace of Git LFS count too, and so do its words for a connection that fails. The fields are redacted.
- **Test:** `TestFollowerWaitsOutAnOutageOfTheLFSServer` in `internal/admin`.
