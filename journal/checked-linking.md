# An independent check of linking only what has been seen

2027-01-05. It read [the fix](bug-restored-in-mid-push.md) against every kind of file and entry, and ran the simulation on seeds that CI does not use. They broke nothing.

**Found, and fixed:**

- [One late look stopped a repository's swaps](bug-late-look-stops-swaps.md), and one failed look failed a whole record. That is why the fleet without peers failed one run in four.
- A swap that links nothing passed on [a date that had been read only once](bug-one-wrong-date.md).
- A webhook was logged without a look for its marker. After a restore, no other server would have taken up its events.

**Left, and not staged:** the key that says how far a fork sees its parent's LFS objects is not looked for, and a kept record that is written again can be let go too soon. Each needs a second restore to do harm.

**Changed tests:**

- The drill `restored-in-mid-push` is unchanged, and passes. The simulated operator and the referee are stricter. The eight planted bugs of the commit path are still caught.
- `TestSwapWaitsForARecordThatIsAMomentLate` had come to pass without that wait. It now fails without it, in three runs of four.
- `TestOnlyASmallPushToABusyLogTakesOneWrite` and `TestPostsDoNotEachWaitForTheLog` still want exact counts, which rose by the recorded cost.
- The changes in `replica` and `e2e` stage the same moments as before. The trap in `server` skips only listings of markers, for which no request waits.
- `TestFleet` had not been changed, and failed often. The check raised its figures [by the measured cost](fleet-simulation.md#what-two-fixes-cost). Then each fleet test passed 32 runs of 32.
