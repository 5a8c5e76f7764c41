# A server whose replica was behind sent pushes that ran out of time

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [20,000 pushes a second on separate machines,](../../measurements/full-size-of-format-9.md#thousands-of-pushes) some of whose hosts withheld processors.
- **Showed:** 2,490 outcomes of 12 million were unknown. Those pushes had waited for the log for their 12 s.
- **Cause:** We found two by reading, and a test shows each.
  1. A push was refused at a lag of 3 s. But a replica at a quarter of the log's pace needs 12 s for that, and one that has just been built has no lag, however far behind it is. An entry that came back void was sent again unchecked.
  2. After the verdict the server reads the index, and must see that it continues the replica's log. A fast log's tail reaches back 50 to 250 ms. So the replica had to catch up a second time, with all that was logged during the first wait.
- **Fix:** A push is not sent while the replica, at the pace of its last step, needs 3 s to reach the head. It is held for up to 6 s, and then refused. We hold it first because one slow step, such as a collection of the heap, must not cost pushes.
  And if the second wait takes 500 ms, the index's pages give the proof.
- **Figures:** Five servers on 32 quiet cores took 12,000 pushes a second, and one was cut to a quarter of a core for 15 s. Three runs left **194, 70 and 0** unknown before, and **none** after. We did not measure the two changes apart. At 2,400 a second neither build left any.
- **Left:** A server that drops to under about a tenth of the log's pace, or stops, can still lose the pushes that it had sent. Only a verdict from a peer would save those.
- **Test:** `TestSlowReplicaSendsNoPushUntilItHasCaughtUp` and `TestLaggingReplicaWitnessesAVerdictWithoutCatchingUp` in `replica`.
