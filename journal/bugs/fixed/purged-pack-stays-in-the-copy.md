# A late write can leave a purged pack in the bucket's copy

2027-01-09. **Fixed.** Class: security.

- **Found by:** [The round's final check](../../reviews/round-ended.md), on ccd516e0. 61fd4104 has it too.
- **Showed:** After 1 of 141 purges under faults, the copy still had the secret's pack. It was not served. In a later run, one purged pack was still in the source's own bucket after 92 s. An independent check then staged that with one held write.
- **Cause:** A write that was given up and repeated can land after the purge, in either bucket. A purge was swept and carried only once.
- **Fix:** [Each write of content has a condition, and a purge leaves an empty key against which it fails.](../../decisions/late-writes-and-purges.md)
  A write to a key that the purge never saw is erased by a later sweep: within an hour in the bucket, and by the next pass in the copy.
- **Test:** `TestWriteThatWasGivenUpDoesNotUndoAnErasure`, `TestEveryFileThatMayHoldObjectsIsErasable`, `TestNoWriteThatLandsAgainUndoesAPurge`, `TestWriteThatAPurgeNeverSawIsSweptAgain`,
  `TestPushThatIsLoggedAfterAPurgeLeavesNoSecret`, `TestPurgedPackThatLandsLateInTheCopyIsDeleted`.
