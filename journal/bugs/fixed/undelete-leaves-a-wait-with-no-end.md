# An undelete left waiting landings with no end

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent review.
- **Showed:** The feed said `waiting` and never `dropped`, and the refs under `refs/waits/` and `refs/queue/` stayed.
- **Cause:** An undelete is a fork, which leaves those rows behind without a word.
- **Fix:** Its event drops them, records their ends, and deletes those refs. The deletion could have done it, but then a damaged table would stop a deletion.
- **Cost:** An undelete reads the deleted repository's ref tables. It tells of 10,000 landings at most. It binds from level 10.
- **Test:** `TestAnUndeleteEndsTheLandingsThatWereWaiting` in `api`.
