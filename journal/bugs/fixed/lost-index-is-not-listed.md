# `repo list` omits a repository whose index is lost

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/third-session-checked.md).
- **Showed:** With `index/acme/web` deleted, `repo list` left the name out and exited with 0, so `repo list | xargs kedge verify` would pass. `repo show` said "not found", and a sweep and a new copy succeeded without it.
  `verify` of that name failed, and so did a pass to a copy that had it.
- **Cause:** The names come from a listing of `index/`. Only the files under `data/` show that another has had an index.
- **Fix:** A sweep lists those files. It now names such a repository and fails, without waiting for it to be idle. A server's own sweep logs each name that it skips. That costs a listing and a read for each name that has files and no index.
- **Tried:** A build of the list looked in `data/` for the name after each that it had. It found the lost one among 2,000 repositories.
  But in three alternating runs on a busy machine, the list took 0.57 to 0.76 s in place of 0.38 to 0.41 on the stand-in store. On a folder it took 12 to 13 s in place of 0.7, since each look reads the owner's whole folder.
  At that ratio 3 million names would miss their 300 s. It would also need more looks for two lost neighbours, and for names that sort otherwise with a slash after them. It was not kept.
- **Then fixed:** [Each log has a key under `names/`](../../decisions/proof-of-a-copy.md), which the list, a read and a pass look at. A log that an older build began gets it from its next sweep.
- **Test:** `TestListHasARepositoryWhoseIndexIsLost` and `TestSweepNamesARepositoryWhoseIndexIsLost` in `maintain`, `TestNoRouteServesARepositoryThatHasGoneBack` in `server`, and `TestNewCopyNoticesAnIndexThatTheSourceHasLost` in `bucketcopy`.
