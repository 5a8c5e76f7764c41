# `kedge repair` succeeded while an LFS object was still lost

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** The bucket lost an LFS object. A repair from a copy that lacked it, as a server's cache always does, ended with status 0. The guide says to try other copies only until one succeeds.
- **Cause:** Repair knew of a missing LFS object only from the copy's keys. It was not changed when the log [began to count uploads](verify-misses-lost-lfs.md).
- **Fix:** It ends with the check that `verify` makes, and fails in the same way.
- **Test:** `TestRepairFailsWhileAnLFSObjectIsStillLost` in `internal/repo/maintain`.
- **Cost:** Two more listings of the repository's LFS objects.
