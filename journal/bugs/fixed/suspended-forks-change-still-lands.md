# A change that waited to land from a suspended owner's fork landed

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** After `owner suspend globex` had exited with 0, a new request to land from `globex/web` got 403. One that was already waiting landed in `acme/web` when its check passed, with a queue or without.
- **Cause:** A waiting landing was judged by its target's owner alone.
- **Fix:** It stores the other owners that its request touched, as a request that goes to another server carries them. So a source that is named by its id is covered too. That binds from level 10.
- **Test:** `TestSuspensionDropsALandingThatWaitsFromItsOwnersFork` in `lab/e2e`.
