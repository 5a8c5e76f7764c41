# Landings that timed out in one repository slowed pushes to all others

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](full-store-never-refuses-landings.md), which caused it. No release had it.
- **Showed:** At 1.2 s a write, five commits a second raced for one branch, and most got 504. Pushes to a quiet repository then took 2.4 s in place of 1.3.
- **Cause:** Each landing that timed out made its server doubt the store, so nearly every change first waited for a trial write.
- **Fix:** A landing raises that doubt only if its log has stood still for the last half of its wait.
- **Test:** `TestLandingIsUnknownAfter12SecondsThoughTheLogMoves` in `land` now also looks for a trial write. It failed without the fix.
- **Cost:** If the store fills late in a landing's wait, only the next change that times out raises the doubt.
