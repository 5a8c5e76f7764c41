# On a folder store, a paused server can stop the other servers' pushes

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** Two servers shared a folder, and one was stopped with SIGSTOP. In three of ten tries it was inside the lock of a busy index. Commits through the other then ended as unknown after 12 s, until it woke.
  Nothing was lost. That breaks `bystander` and `failover-time`. A suspended command with `--bucket` can do the same, and a 256th of all keys share each lock.
- **Cause:** A key is compared and renamed [under a file lock](../../decisions/folder-bucket.md), which only its holder's death frees.
- **Fix:** Each writer makes a folder of its own, its seat, removes all others of the lock, compares, and then renames out of its seat, or into it for a deletion. An evicted writer's rename fails, and it begins again.
  The file lock now only spares evictions, so a writer goes on without it after 100 ms. Earlier builds know only the file lock, and would lose pushes to such a writer. So it does that only at format level 7, at which they do not work.
- **Test:** `TestWriterThatIsPausedStopsNoOther`, `TestPausedDeletionCannotLandInAnothersSwap` and `TestSwapsWithoutTheLockLoseNoWrite` in `bucket/folder`.
- **Cost:** A few more system calls for each write, and no more syncs. While a holder is paused, each write under its lock takes 100 ms more. Below level 7 the wait is as before.
