# Tiny restores of large forks took a server past six times its memory

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Not recorded.
- **Showed:** 24 forks of a repository of 2 million refs were each restored to one ref. A server with `--memory 1GiB` passed 6 GB.
- **Cause:** Every replica holds a restore's changes until a checkpoint, outside any request's account. Only each repository's were bounded.
- **Fix:** A replica claims room before it applies over 4,096 changes, and keeps it until the checkpoint. A server has a quarter of its
  memory for that, or one restore of any size. Owners take turns. While one waits, the server writes the checkpoints that make room, and
  refuses that owner's further restores with 503.
- **Test:** `TestLargeRestoresWaitForEachOthersCheckpoints` in `internal/replica`.
- **Cost:** A large restore's refs are compared twice. Its repository is not served by a server until that has room. One restore can still take 600 MB, and make a small server
  shed requests. A claim whose
  checkpoint cannot be written lapses after five minutes, and its memory is then not counted.
