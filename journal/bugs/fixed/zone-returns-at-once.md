# A zone that starts all at once has the store throttle everyone

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** 130 servers started together under load. For 20 to 35 s the store answered reads with 503 SlowDown, and a few requests through healthy servers took up to 18 s. None of those failed.
- **Cause:** Not proved. Each cold server reads the tails of 500 packs, up to 7,000 unfolded ones, and recent records, all under one prefix. A server whose owner is slow turns to the bucket for 2 s, which may feed itself.
- **Tried:** Asking an owner for the records that a feed lacks, in b3d8978f. It gained nothing. A simulation of 90 servers, whose store does not throttle, did not show it.
- **Avoided by:** Starting 40 at a time, 15 s apart. The store then throttled nothing, though the new servers' first requests took up to 8 s.
- **Also tried:** It showed on 42 processes with a lower limit. With [reads of blocks paced](blocks-starve-the-log.md), the slowest push through a healthy server took 0.5 s. That stalled pushes elsewhere, and was undone.
- **Fix:** Tails and blocks now [wait in a paced line, which the log's reads pass](blocks-starve-the-log.md). That has the figures, on 40 processes, and the cost. It was not run again at full size.
- **Test:** `TestFleetLeavesTheLogAShareOfAThrottledPrefix` in `blocks` has 20 servers read tails. `TestFleetLosesAThirdWhichReturnsAtOnce` in `lab/e2e` has 18 processes with few packs.
