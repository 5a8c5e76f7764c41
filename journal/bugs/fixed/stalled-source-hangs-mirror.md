# One unanswered request stopped a mirror for good, in silence

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** An independent check of the mirror.
- **Showed:** The follower copied nothing more. `--finish` waited for its lock, and ignored SIGTERM.
- **Cause:** Neither Git nor the mirror's own requests had a limit, and the lock ignored its context.
- **Fix:** A watchdog ends any wait that is silent for a minute, and doubles that for the next try. The wait for the lock says so, and ends. A follower of `'*'` waits for no pass.
- **Test:** `TestMirrorGivesUpARequestThatGetsNoAnswer`, `TestStalledRepositoryStopsNoOther`, `TestMirrorWaitsForItsCacheOnlyWhileItIsWanted` in `internal/admin`.
- **Cost:** A step that is rightly silent for minutes is begun again until the limit has grown past it, up to 32 minutes.
