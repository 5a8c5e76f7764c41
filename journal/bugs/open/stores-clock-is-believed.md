# A store whose clock was wrong ended the retention window early

2027-01-05. **Partly fixed.** Class: lost data.

- **Found by:** [An independent check of the fixes to peers and to the store's answers](../../reviews/checked-peers-and-bucket.md).
- **Showed:** The store dated an index 25 hours too early, in every answer. The change that it had just been written for was at once outside the window, and a collection destroyed a branch
  that had just been deleted. A clock that jumped ahead did the same, purged a repository that had just been deleted, expired young branches, and could drop the revocation of a token that still worked.
- **Cause:** Time was counted by the bucket's clock alone. [One wrong answer](../fixed/one-wrong-date.md) was outvoted, but a wrong clock answers just as it would if a day had passed.
- **Fix:** The servers' clocks are a second witness, which can only keep things for longer. Each change already has the time of the server that took it. It leaves the window only
  once the collecting server's clock agrees, to within a minute. So it is with a deleted repository and an expiring branch. A revocation stays until its token has expired by the server's clock too.
  A date that lies a whole window in the future is no witness, so a server's wrong clock keeps nothing for ever.

  An idempotency key is stored with the time of the server that took it. It is forgotten only by an entry whose own time is an hour from that, before or after. Both times are in the log, so every server forgets it at the same position.
  The branches that a fork inherits age from the fork, so its state keeps the time of the server that made it. A key or a fork of an earlier build has no time, and goes by the store's dates as it did.

  Both clocks can jump together, as when the bucket is a folder on the server's machine. A server's timers count on regardless, so it notices that its clock has been set by a minute or more.
  For one window, or a branch's time, collection and expiry then also ask the clock as it stood before. That too can only keep things for longer, and nothing of it is stored.

  **Still open** if the store's clock and a server's are both wrong, and the collecting server has not seen its own jump. It looks when it starts, logs an entry or collects. One that starts then reads just what it would a day later. So it is with `--bucket` commands.
  It is open for idempotency keys even on a running server, since every replica must forget a key by the same time in the log.

  **Tried for a server that starts later, and not kept:** it called nothing older than its own run. The test below passed, and six others in `maintain` failed.
  A server that is restarted daily would never collect, no branch would expire unless a server ran for all its time, and no `--bucket` command would do either.
  **Not tried:** servers could add the time that they have run to a counter in the bucket, and date entries by that. It needs no clock, so it would close the bug. But it is a new format, an idle cluster would write for ever, and time with no server would not count.
- **Test:** Those in `maintain/clocks_test.go`, such as `TestServerThatStartsAfterAJumpOfEveryClockEndsNoRetention`; `TestStoreWhoseClockIsAheadDropsNoRevocation` in `revocation`;
  `TestKeysOutlastAJumpOfTheStoresClock` and `TestKeysOutlastAJumpOfEveryClock` in `server`; `TestStoreWhoseClockWasWrongAgesNothingInTheLog` in `propose`;
  `TestServersClocksKeepAKeyForLongerInFormat4` and `TestReceiptOfAnEarlierBuildIsRead` in `wal`.
- **Cost:** A collection reads one more file of history. Where servers' clocks differ, garbage and expiring branches [stay for that much longer](servers-clock-puts-off-collection.md). A dry run does not ask the second witness.
  So it is with keys, which take room meanwhile. After a server's clock is put right, or its machine has slept, garbage can stay for up to a window from when it notices. `gc` says so.
  An entry with a key, and its stored answer, have one more field. The format is still 4, and earlier buckets are read. But an earlier build refuses
  a repository once this one has received a key for it, or has forked or undeleted it. An independent check found that the first form of the fix
  [could make servers disagree](../fixed/keys-of-a-stack-forgotten-apart.md), and [shut that build out of far more](../fixed/checkpoint-shuts-out-earlier-build.md).
