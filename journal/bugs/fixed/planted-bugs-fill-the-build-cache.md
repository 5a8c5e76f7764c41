# The builds with planted bugs stayed in Go's cache

2027-01-10. **Fixed.** Class: test.

- **Found by:** CI, whose simulation failed on a full disk.
- **Showed:** After some runs of `.ci/run` in new folders, and other builds, Go's cache held 70 GB.
- **Cause:** Each of the 75 planted bugs is a build of the servers, which no run in another folder can use. Go keeps them for five days.
- **Fix:** With `-thorough` the simulation builds into a cache of its own, and removes it. Other builds still stay in the user's.
- **Test:** None.
