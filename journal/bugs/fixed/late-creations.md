# A late undelete, fork or creation brought back a repository that had been deleted

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of late requests and of a push's listing](../../reviews/checked-late-requests.md).
- **Showed:** The command lay in a proxy. The operator repeated it, and later deleted the repository. The first request then made it again, and an undeleted one was public again.
- **Cause:** A name with no repository had no position that a client could learn, so these requests gave none. Nor did the first push of an import.
- **Fix:** `GET ~` tells a writer the name's position with its 404. The three routes take it as `free_since`, and are refused if the name has had a deletion since. Our commands and the Go client send it.
- **Test:** `TestLateCommandBringsBackNoDeletedRepository` in `admin`.
- **Cost:** One more request for each, and one more read of the index for that 404.
