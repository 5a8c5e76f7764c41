# The objects of a refused landing are served, if they are over 1 MiB

2027-01-05. **Open.** Class: broken promise.

- **Showed:** Six landings of 1.2 MB raced for one file. Five were refused, and any reader who knew their ids could read their commits, until a collection.
- **Cause:** Such objects are added to the repository before the landing is sent to its stacker. A conflict that is there already refuses it before that; one that comes meanwhile does not.
- **Fix:** None yet. A trial sent all objects with their landing, so that only an accepted stack stored them. But the branch then waits for each upload in turn. Of twelve landings
  of 40 MiB at once, four failed, where all had landed in 3 s. Small ones waited up to 7 s, and a server with 1 GiB took 919 MB instead of 183. That was worse than the bug.
  A fix needs a stack that links a pack which its receiver has uploaded, and a stacker that reads it before then.
- **Test:** `TestLargeLandingThatIsRefusedIsNotServed` in `server`, which is expected to fail.
