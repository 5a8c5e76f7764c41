# Tests of unsent bodies, and of the cluster, could fail after a stall

2027-01-05. **Fixed.** Class: test.

- **Found by:** [An independent check of changed and removed tests](../../reviews/checked-tests.md).
- **Showed:** With all its processes stopped for up to 4 s now and then, `TestUnsentBodiesOnAnyRouteKeepNobodyOut` once waited 50 s for its count.
  In another run, 100 connections were dropped for memory and one for time. It wants 100, so two would have failed it. The second was found by reading.
- **Cause:** A request that waits too long for a processor is turned away before the room is full, and the test did not count that.
  `eventually` in `internal/cluster` had one minute by the clock, which one jump could use up.
- **Fix:** The first counts both ways of being dropped, with the same numbers. A connection that merely times out still counts for nothing.
  In the second, no one step counts as more than 10 s.
- **Test:** Those.
