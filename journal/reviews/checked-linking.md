# An independent check of linking only what has been seen

2027-01-05. It read [the fix](../bugs/fixed/restored-in-mid-push.md) against every kind of file and entry, and ran the simulation on seeds that CI does not use. They broke nothing.

**Found, and fixed:**

- [One late look stopped a repository's swaps](../bugs/fixed/late-look-stops-swaps.md), and one failed look failed a whole record. That is why the fleet without peers failed one run in four.
- A swap that links nothing passed on [a date that had been read only once](../bugs/fixed/one-wrong-date.md).
- A webhook was logged without a look for its marker. After a restore, no other server would have taken up its events.

**A second check** staged the two suspicions that the first had left, and both were true: [a fork's key](../bugs/fixed/forked-key-removed.md), now fixed, and [a kept record](../bugs/fixed/kept-record-and-two-restores.md), fixed later.
It could not break the overlapping searches: 2,672 random stories with one restore, late looks, lost answers and a rival all left the log readable.

**Changed tests:**

- The drill `restored-in-mid-push` is unchanged, and passes. The simulated operator and the referee are stricter. The eight planted bugs of the commit path are still caught.
- `TestSwapWaitsForARecordThatIsAMomentLate` had come to pass without that wait. It now fails without it, in three runs of four.
- `TestOnlyASmallPushToABusyLogTakesOneWrite` and `TestPostsDoNotEachWaitForTheLog` still want exact counts, which rose by the recorded cost.
- The changes in `replica` and `e2e` stage the same moments as before. The trap in `server` skips only listings of markers, for which no request waits.
- `TestFleet` had not been changed, and failed often. The check raised its figures [by the measured cost](../measurements/fleet-simulation.md#what-two-fixes-cost). Then each fleet test passed 32 runs of 32.

**The second check's verdicts:**

- `TestFleet`: accepted. To within 1 ms, no figure rose by more than the recorded cost, and the slack is unchanged. One run each of `8e42762` and of this build differed by 21 to 25 ms at the median (raised by 22) and 8 to 15 MB read (9 to 12). Seed 0 is within 2% of each raised figure, or below it.
  The earlier rise of the bytes read, from 21 MB to 47, was no wrong test but the price of [one write](../decisions/one-write.md), which recorded 30 MB. It bought speed and fixed nothing. The builds from before it are not in the history.
- `TestSwapWaitsForARecordThatIsAMomentLate`: accepted. Its limit rose by exactly the one new write. It passed 2,000 runs, and without the wait failed 162 of 200.
- `TestBucketThatIsPutBackAtAnyCallLeavesTheLogReadable`: only gained a case. It catches a look before the swap, a `followLocked` that passes unseen files, and a kept record let go unseen.
- `TestSmallFleetHardlyNoticesSharing` now pools three runs of each kind, with the same load and limit of 1.04. Eight tries gave 1.023 to 1.028, where single runs gave 1.016 to 1.034. It takes a minute more.
