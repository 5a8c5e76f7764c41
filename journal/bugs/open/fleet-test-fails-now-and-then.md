# The simulated fleet exceeded a ceiling now and then

2027-01-06. **Partly fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestFleet` in `lab/sim` failed 3 runs in 44. Twice the busiest sender sent too much. Once the p99 after a restart of all was 529 ms, where 520 are allowed. [The figures.](../../measurements/fleet-simulation.md#seed-0-failed-now-and-then)
- **Cause:** The test was right. A zone's owner of a block served its own group as well as the other groups' owners.
  The p99 is put down to a new committer, which sends no slow write again until four have shown it the usual time.
- **Fix:** The first cause, in `1c37a28`. No ceiling was changed. The p99 has not failed again in over 140 runs, but its cause is open.
  Repeating the first writes needs a guess at their time. A fixed one, or one from the time of a read, is too short on a store whose writes are slow, and each new server would then race its own swaps.
  Slow stores are where [committers become rivals](../fixed/slow-store-makes-rivals.md), so we did not risk that to save about 160 ms once.
- **Since then:** With [timed reads](../../decisions/loop-at-its-floor.md) that p99 is about 230 ms, so the open cause no longer comes near its ceiling. In 35 runs two other figures did.
  Once 18.3 MB were written as a tenth restarted, where 18.1 are allowed: one marker of the stand-in committer had stopped the pauses for read-backs for 5 s. It now does for one.
  And in a collection the committer sent up to 47.6 MB of 50, since beside its feeds it owned blocks by chance. In a large zone it now owns none. In 20 runs the worst were then 17.2 and 39.5.
- **Tried:** Taking the usual time from the probe at the start. As processes, two first pushes with one slow record took 1.23 s with that and without, and 0.16 s after twelve pushes. A committer asks for no repeat until it has won four swaps in a row, which is its guard against rivals. So the change was not kept.
- **Test:** `TestZonesOwnerDoesNotServeItsGroupToo` in `blocks`. `TestFirstWriteOfANewServerIsSentAgainIfItIsSlow` in `bucket` forces the open cause, and is expected to fail.
