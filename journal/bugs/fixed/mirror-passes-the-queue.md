# A mirror moved a queued branch to a commit that nobody had tested

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `mirror-passes-the-queue.sh`.
- **Showed:** `kedge mirror` took over a branch whose merge queue was at work. It moved the branch with no check, and the waiting change was dropped.
- **Cause:** No queue binds a mirror's push, and nothing kept one branch from having both.
- **Fix:** Every change of settings is refused if it gives some branch both for the first time. The patterns are compared exactly, by one sample name for each. The one exception is a queue that a mirror copies from its source, for branches that it has already: nothing lands on those until the mirror is finished, so the queue begins then. Settings change only at the revision that was judged, so this needs no new format. Leaving the copied queue out until `--finish` was the other choice. A mirror that is ended by hand, because its source is gone, would then have lost the protection without a word.
- **Cost:** A finished mirror cannot begin again on a queued branch until the queue is turned off. A clash that an earlier release has stored stays, and counts as a copied queue.
- **Test:** `TestAMirrorLeavesAnotherBranchsLandingsWaiting` and `TestAQueueThatAMirrorCopiesBeginsAtItsFinish` in `admin`.
