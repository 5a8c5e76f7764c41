# A resumed import succeeded with its purge half done

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** An import was interrupted after its ban was logged. The next exited with 0, and the repository and its fork still served the secret. A mirror's single pass did the same.
- **Cause:** A ban was taken for a finished purge.
- **Fix:** Each import, and each mirror's process, repeats the whole purge. Only an import whose token may not purge goes by the bans.
- **Test:** `TestBanIsNotTakenForAFinishedPurge` in `internal/admin`.
- **Cost:** One purge in each run, for each repository that has bans. As after any purge, a copy of the bucket then keeps none of that repository's deleted files.
