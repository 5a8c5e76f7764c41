# A panic in one repository's log would have ended every server

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** Reading the code.
- **Showed:** Only with panics that were planted. Every server replays the same entries, so an entry that caused one would have ended them all, again at each restart.
- **Cause:** Requests were guarded, but not the goroutines that replay, commit, land or repack.
- **Fix:** Those run under `guard.Run`. So do a repository's sweeps, rollups, warming, counts and webhooks, which the first fix missed. A replica forgets what it may have half published. A committer is thrown away and answers nobody, as if its server had died, so only the log tells what became of its entries.
- **Test:** `TestPanicWhileApplyingFailsOneRepositoryAndAcknowledgesNothing`, `TestPanicWhileLoadingFailsOneRepository` and `TestPanicOfOneWatcherFailsNoOther` in `replica`; `TestCommitterOutlastsAPanicAtEveryCall` and `TestPanicOfTheMachineAnswersNoRequest` in `commit`; `TestPanicOfAWaitingLandingLeavesItWaiting` in `land`; `TestPanicInTheSweepOfOneRepositoryEndsNoServer` in `maintain`.
- **Cost:** None.
