# A write that lands a second time, between two restores, can leave the log without its file

2027-01-05. **Outside the model.** Class: lost data.

- **Found by:** Not recorded.
- **Showed:** In a staged test. A file's write is sent twice, and one attempt is held up in the network. The other succeeds, a restore removes the file, the committer swaps, and a backup is taken.
  Then the first attempt lands, and the committer sees the file. If that backup is put back before the next swap, the log names a file that is gone.
- **Cause:** [The rule](kept-record-and-two-restores.md) needs each write to land once, or to differ from all others. A retry or a twin of a write had the same key and bytes.
  By reading, so had two uploads of one LFS object that get one position on either side of a restore.
- **Fix:** Each attempt has a random *tag*, in the object's metadata. The committer knows the tags of its own writes, and reads those of others' files before the version that dates them.
  The look after that version must find the same tags. If not, the record or page is made again, and a checkpoint's files must be seen again after a later version. No entry becomes stale, so nobody uploads again.
  A key for each attempt was not built: a key is in the log before a large upload begins, so every retry would begin the push again.

  Tags do nothing for an object that shows none. That is so for the writes of an earlier build. A store that keeps no metadata [is refused](store-without-metadata.md).
  It is also so for an empty object, such as a webhook's marker, since a ranged read of it has no metadata. No log is unreadable for want of one of those.

  **Still open, and no fix is possible,** if something between Kedge and the store repeats a request. Take any way of committing, and let it run on a sound bucket up to the swap that links a file.
  Just before that swap lands, put back a backup from before the file, and repeat the earlier swaps in order. Each succeeds, since a version depends only on the bytes. So does the last, and the file is gone.
  Every answer that a server got is one that the sound bucket gave. The servers may die at that moment, so no later look helps. If only the file's write is repeated, it takes two restores, as in the test. One more swap and look would ask only for one more repeat and one more restore.
- **Verdict:** An assumption of the guarantees, and no bug. It takes two rollbacks, each of which drops a confirmed write. The next reader misses the file, and `verify` names it.
- **Tests at the time:** `TestFileLostToAWriteThatLandsTwiceIsMissed`, `TestAttemptThatWasGivenUpAndLandsBetweenTwoRestoresLosesNoFile` and `TestLogOutlastsRestoresAndLateAttempts` in `commit`; `TestAttemptThatLandsLateHasATagOfItsOwn` and `TestLookFindsTheTagOfTheLastWrite` in `bucket`.
- **Test:** `TestAttemptThatLandsLateHasATagOfItsOwn`, `TestLookFindsTheTagOfTheLastWrite`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** One more read of a byte for each file that an entry or a checkpoint brings. An entry's is made while its record is written, and a checkpoint waits for its own. A push with no file of its own pays nothing.
  An attempt that lands between the two looks costs a new record and a swap. The format is still 4, and earlier builds ignore tags. `TestFleet` keeps its figures.
