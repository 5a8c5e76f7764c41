# An independent check of forks, and of what holds a file against a sweep

2027-01-05.

- **A replaced file of an open generation** is [safe to fork](../bugs/fixed/slow-forks-under-overload.md) in a log that only goes forward. Generations only rise, so a plan that may delete it comes after the hold.
  A fork was stopped at a call to the bucket while its parent took a push and a round. Another server then began a collection, alone or after a restore or after a deletion and an undelete,
  and was stopped at one of its own calls. Over 5,000 such pairs, with forks of forks, lost nothing. That is a half or a third of the pairs, and for forks of forks it leaves out some at the last calls.
- **It was not safe across a restore of the bucket.** With a backup at one call of a fork and an exact restore at a later one, 55 of 2,610 pairs gave a fork that could not be read.
  That and two more ways are [fixed](../bugs/fixed/fork-across-a-restore.md), and the relaxation stays. Then 1,867 pairs passed, each with its parent collected afterwards.
- **The sweep's wait of 10 s** harms no intent and no hold: a plan was made at each call of a fork and a restore, and each write of a push of 33 MiB, and carried out at each later one. That is 2,010 pairs.
  `TestSweepThatIsPlannedAtAnyStepAndEndsLastTakesNothingNeeded` keeps a part of that. But a restore of the bucket during the wait could cost a ref table: [fixed](../bugs/fixed/sweep-across-a-restore.md).
- **Collections back to back** still make a slow fork begin again. A plan that was made before the hold may be carried out at any later time, so no look at the file will do.
  The hold would have to take whichever packs the parent has as it lands, which is a new kind of entry. That was not tried.
- **By reading only.** An import uploads as a push or a restore does, and the log links no file of a closed generation that has no intent.
  [A deletion that is on its way during a restore](../bugs/fixed/restored-in-mid-push.md) can now also hit a replaced file that a fork has just seen.
  A sweep does not check its plan again after it lists unfinished uploads, so a restore just then could make it abort a live one.

No test was changed.
