# Where all pings are late, a replica waits too long for a peer that has lost the store

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** A reading of how a replica catches up, after [one had stood still for 12 s](../open/waits-that-were-not-traced.md). Nothing shows that this was that run's cause.
- **Showed:** Twelve processes were each paused again and again for up to a second, as on a crowded machine. They took 100 pushes of 12 KB a second. Then the pauses ended, and the store answered one server 7 s late.
  In one run of two, 12 pushes through the others ended unknown. With that fault or a hung store, pushes sent 5 to 10 s later still took up to 5 to 7 s. With no fault, or with that server paused, they took up to 1.2 s.
- **Cause:** A large record is asked of its owner, who has one or two seconds before the bucket is asked. Late pings stretch that up to sixteen times. A paused owner is left for its silence, but this one answers pings.
- **Tried:** A limit of one more second for the log's files. The test passed, and on those twelve the later pushes took at most 2.5 s, with none unknown in four runs.
  But where 18 servers on two cores were offered four times their peak, and the store hung for one, it left 1,011, 371 and 142 outcomes unknown. Without it they were 180, 42 and 98. We did not find out why, and did not keep it.
- **Fix:** 2027-01-10. Late pings add at most 0.9 s to that wait, unless this server is refusing pushes. That is the case in which the limit did harm. There the wait now [follows the pings of the last 2 s](../../decisions/credits.md#patience).
  Neither run of separate processes has been repeated.
- **Test:** `TestLogDoesNotWaitLongForAStuckOwnerThoughAllPeersAreSlow` in `blocks`.
