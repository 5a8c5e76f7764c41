# On versitygw, a repository named `.sgwtmp` worked and was never listed

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** It was missing from listings, and so from sweeps and from any backup that lists.
- **Cause:** versitygw keeps that name for its temporary files, and skips it at any depth.
- **Fix:** The name is refused, on every store, so that a bucket can move between them.
- **Test:** `TestNoRepositoryHasANameThatAStoreHides` in `wal`.
- **Cost:** A repository that already has that name must be exported with the older build, and imported under another.
