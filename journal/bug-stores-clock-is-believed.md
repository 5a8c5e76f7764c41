# A store whose clock was wrong ended the retention window early

2027-01-05. **Partly fixed.** Class: lost data.

- **Showed:** The store dated an index 25 hours too early, in every answer. The change that it had just been written for was at once outside the window, and a collection destroyed a branch
  that had just been deleted. A clock that jumped ahead did the same, purged a repository that had just been deleted, expired young branches, and could drop the revocation of a token that still worked.
- **Cause:** Time was counted by the bucket's clock alone. [One wrong answer](bug-one-wrong-date.md) was outvoted, but a wrong clock answers just as it would if a day had passed.
- **Fix:** The servers' clocks are a second witness, which can only keep things for longer. Each change already has the time of the server that took it. It leaves the window only
  once the collecting server's clock agrees, to within a minute. So it is with a deleted repository and an expiring branch. A revocation stays until its token has expired by the server's clock too.
  A date that lies a whole window in the future is no witness, so a server's wrong clock keeps nothing for ever.

  An idempotency key is stored with the time of the server that took it. It is forgotten only by an entry whose own time is an hour from that, before or after. Both times are in the log, so every server forgets it at the same position.
  The branches that a fork inherits age from the fork, so its state keeps the time of the server that made it. A key or a fork of an earlier build has no time, and goes by the store's dates as it did.

  **Still open, and no fix is possible,** if a server's clock is wrong too, as when the bucket is a folder on its machine. If both clocks jump by a day, a server that starts then reads just what it would a day later.
- **Test:** Those in `maintain/witness_test.go`, `TestStoreWhoseClockIsAheadDropsNoRevocation` in `revocation`, `TestKeysOutlastAJumpOfTheStoresClock` in `server`, and `TestServersClocksCanOnlyKeepAKeyForLonger` and
  `TestReceiptOfAnEarlierBuildIsRead` in `wal`. `TestKeysOutlastAJumpOfEveryClock` in `server` and `TestStoreWhoseClockWasWrongAgesNothingInTheLog` in `replica` are expected to fail.
- **Cost:** A collection reads one more file of history. Where servers' clocks differ, garbage and expiring branches [stay for that much longer](bug-servers-clock-puts-off-collection.md). A dry run does not ask the second witness.
  So it is with keys, which take room meanwhile. An entry with a key, and its stored answer, have one more field. The format is still 4, and earlier buckets are read. But an earlier build refuses
  a repository once this one has received a key for it, or has forked or undeleted it. An independent check found that the first form of the fix
  [could make servers disagree](bug-keys-of-a-stack-forgotten-apart.md), and [shut that build out of far more](bug-checkpoint-shuts-out-earlier-build.md).
