# On a folder store, a paused server can stop the other servers' pushes

2027-01-06. **Open.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** Two servers shared a folder, and one was stopped with SIGSTOP. In three of ten tries it was inside the lock of a busy index. Commits through the other then ended as unknown after 12 s, until it woke.
  Nothing was lost. That breaks `bystander` and `failover-time`. A suspended command with `--bucket` can do the same, and a 256th of all keys share each lock.
- **Cause:** A key is compared and renamed [under a file lock](../../decisions/folder-bucket.md), which only its holder's death frees.
- **Fix:** None was built. A lock can be taken from a sleeper only if its rename then fails, as it would if it renamed out of a folder that the taker removes.
  Earlier builds do not lock in that way, so one of their commands beside a new server would lose pushes, and the folder has no mark that could refuse them. That is worse than a wait which killing the process ends.
- **Test:** `TestWriterThatIsPausedStopsNoOther` in `bucket/folder`, expected to fail.
