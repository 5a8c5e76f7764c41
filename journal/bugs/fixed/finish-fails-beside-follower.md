# `--finish` failed beside the follower of many repositories

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the mirror.
- **Showed:** It said "no such file or directory", and left some repositories locked. Two processes could also share one cache, and one drop the other's LFS objects.
- **Cause:** The lock was on a folder that its holder removed.
- **Fix:** Whoever gets the lock checks that the path still names that folder. LFS objects are sent by name, so one that has gone is an error. A cache that is damaged is made anew.
- **Test:** `TestMirrorWaitsForItsCacheOnlyWhileItIsWanted`, `TestMirrorMakesADamagedCacheAnew` in `internal/admin`.
- **Cost:** None.
