# A new push with LFS files was refused for 5 minutes after its name was reused

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of that day's fixes.
- **Showed:** It was, if a credential helper minted a token for each call, or if an older release served the listing.
- **Cause:** [The note that a push had begun](lfs-push-outlives-repository.md) was by token, and only this release stores it.
- **Fix:** The note is by subject, and is required only from format level 7.
- **Cost:** Below that level the guard is off. Any client of the subject that lists for a push lifts it.
- **Test:** `TestStalePushStopsNoOtherClientOfItsToken`. The stops have since [been deleted](../../decisions/lfs-private-uploads.md), with the test of this fix.
