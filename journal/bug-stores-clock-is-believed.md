# A store whose clock is wrong can end the retention window early

2027-01-05. **Open.** Class: lost data.

- **Showed:** The store dated an index 25 hours too early, in every answer. The change that it had just been written for was at once outside the window.
- **Cause:** Retention is counted by the bucket's clock alone.
- **Fix:** [One wrong answer](bug-one-wrong-date.md) is outvoted. For a wrong clock none is possible: the store then answers just as it would if
  a day had passed. Only the servers' clocks could say otherwise, and no answer may depend on those.
- **Test:** `TestStoreWhoseClockWasWrongEndsNoRetention` in `replica` is expected to fail.
