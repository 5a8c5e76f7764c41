# A store whose clock was wrong ended the retention window early

2027-01-05. **Partly fixed.** Class: lost data.

- **Showed:** The store dated an index 25 hours too early, in every answer. The change that it had just been written for was at once outside the window, and a collection destroyed a branch
  that had just been deleted. A clock that jumped ahead did the same, purged a repository that had just been deleted, expired young branches, and could drop the revocation of a token that still worked.
- **Cause:** Time was counted by the bucket's clock alone. [One wrong answer](bug-one-wrong-date.md) was outvoted, but a wrong clock answers just as it would if a day had passed.
- **Fix:** The servers' clocks are a second witness, which can only keep things for longer. Each change already has the time of the server that took it. It leaves the window only
  once the collecting server's clock agrees, to within a minute. So it is with a deleted repository and an expiring branch. A revocation stays until its token has expired by the server's clock too.
  A date that lies a whole window in the future is no witness, so a server's wrong clock keeps nothing for ever.

  **No fix is possible** if a server's clock is wrong too, as when the bucket is a folder on its machine. If both clocks jump by a day, a server that starts then reads just what it would a day later.

  **Still open:** idempotency keys, which are forgotten as the log is applied, by its dates alone. After a jump of an hour a repeat can apply again.
  The same witness would do, but each key's answer would have to store its time, and every server would have to apply the new rule from one position on. That is a new format, and has not been tried.
  So it is with the branches that a fork inherits. They age from the fork, whose server's time is not kept once its event has expired. Their deletion can be undone for the window.
- **Test:** Those in `maintain/witness_test.go`, and `TestStoreWhoseClockIsAheadDropsNoRevocation` in `revocation`. `TestStoreWhoseClockWasWrongAgesNothingInTheLog` in `replica` is expected to fail, and so is `TestStoreWhoseClockIsWrongExpiresNoInheritedBranch` in `maintain`.
- **Cost:** A collection reads one more file of history. Where servers' clocks differ, garbage and expiring branches [stay for that much longer](bug-servers-clock-puts-off-collection.md). A dry run does not ask the second witness.
