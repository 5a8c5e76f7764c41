# A purge broke off a push, a fork or an undelete that used the name again

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log, under load.
- **Showed:** With no fault anywhere, 7 of 60 pushes to a deleted name ended as unknown, because a `gc` purged that name meanwhile. A fork or an undelete got 504. None had applied, and a second try worked.
  A fork of a fork failed in the same way if its deleted ancestor was purged.
- **Cause:** A purge forgets every verdict, so every proposer who was still waiting called the outcome unknown.
- **Fix:** A push, a creation or a fork that is accepted leaves a repository, and that must be deleted before it is purged. The log keeps the position of its last deletion, even in a tombstone.
  If that is before the entry was sent, the entry has not applied, and it is sent again. Otherwise it may have, and its outcome is still unknown.
  A fork whose hold has lost its verdict begins again, with another holder. No verdict or format changes.
  An independent tester of that fix found two more entries that lost their verdicts: the intent of a large push, and the refusal of a commit with a key.
  The push now begins again with another key, and the commit looks for its key's receipt, which outlasts a purge.
- **Test:** `TestPurgeDoesNotBreakOffWhatUsesTheNameAgain` and `TestPurgeOfAnAncestorDoesNotFailAFork` in `maintain`. `TestPushThatAPurgeHasErasedIsNotSentAgain` guards the other side.
  `TestPurgeDoesNotBreakOffAPushThatLogsAnIntent` there, and `TestPurgeDoesNotBreakOffTheRefusalOfAKey` in `access`.
- **Cost:** A refusal that was logged just before the purge is marked as a replay, though it is the first answer.
