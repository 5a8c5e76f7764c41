# One hung connection fails a fork, an undelete or a change of limits

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** The store left one swap unanswered. A push waits that out. A fork and an undelete to another name got 503 after 9 s, and a change of limits was left unknown.
- **Cause:** A swap is sent once. The pins and the limits take its silence for an outage, and do not read and try again as a committer does.
- **Left:** Not reached.
- **Test:** `TestForkOutlastsOneHungConnection` in `lab/e2e` is expected to fail.
