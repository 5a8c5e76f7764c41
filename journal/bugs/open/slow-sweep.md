# A requested sweep takes seconds for each repository that has garbage

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** The project's fault check, `kedge-lab torture`.
- **Showed:** `kedge-lab torture drill odd-requests --seed 9415`, with the full load, broke `no-starvation` twice on 87568c5. One `kedge repo sweep` took 95 s.
  The next had visited 61 repositories after 160 s, and was still reporting progress. No rule of safety broke.
- **Cause:** A sweep collected one repository after another. Even the smallest collection is some sixty calls to the store in a row, or 2 s at 30 ms a call.
  One whose window had just ended also waited up to 10 s for the marks of clones, in its turn. That wait is newer than 8fbd709.
- **Fix:** The sweep waits for no collection. Up to 64 small repositories are collected at once, in a lane that has a sixteenth of `--memory`, at 16 MiB each.
  Small means 512 KiB stored, 2 MiB once expanded, and no history of 256 commits. Every step checks that again, so a repository that grows meanwhile moves to the heavy lane.
  The sweep sends two at a time there. Its cursor stays before a running visit for up to 10 minutes.
  The wait for marks [counts from the start of the sweep](slow-gc.md), so it comes once.
  In six runs of the drill on an overloaded machine, the longest sweep then took 11.8 to 15.5 s, so **one still failed.** Of that time, 5 s are the wait before a large file is deleted.
  With a first version, which still waited for each larger repository, it passed once and failed once.
  Later, [all servers came to share a sweep](../../decisions/many-repositories.md), at 1,000 repositories a second. On three overloaded cores the drill's longest fell from 38 s to 20 and 17, and still failed.
  A trace then showed that the queue was no longer the cause. A deletion that has no date gets one from the sweep, which with a window as short as the drill's waited all of it out, and then for marks: 16 s.
  It now leaves a wait of over 3 s to the next sweep. The drill then passed, with a longest sweep of 9 s, under a reduced load. With the full load, on a busy machine, it [failed again](../../INDEX.md#reviews), at 18 s.
  Another trace, with seed 63011, showed visits that waited 12 s for a slot. Someone's `kedge repo gc` of the same repository was asleep until a window ended, and kept its slot meanwhile.
  Now a collection gives up its slot while it waits for ticks or marks, and a visit leaves a repository to a `gc` that is running. On four cores the longest sweep fell from 13.7 and 14.6 s
  to 10.1 and 11.7 with that seed, and took 10.6 to 11.3 with three others. Of that, up to 4 s are the wait for marks, and 5 s the wait before a large file is deleted.
  Since 2027-01-08 a repository takes one slot of the small lane for each 512 KiB, up to a quarter of the slots, which is 8 MiB with 16 GiB of memory. Sixteen of 512 KiB now end in time, by a fake clock. The drill was not run again for that.
- **Left:** Each server collects repositories that are larger still, or have 256 commits, two at a time, at over a second each, since that is what memory allows. So one server with many of those can still take over 15 s.
  Neither the rule nor the drill was changed.
- **Test:** In `maintain`: `TestSweepWaitsForNoCollectionThatIsItselfWaiting`, `TestSweepOfLargerRepositoriesIsSharedAmongServers`, `TestSweepDoesNotWaitOutAWindowThatItHasJustBegun`, `TestSweepOfManyIdleRepositoriesEndsInTime`, `TestSweepCollectsOnlyWhatIsSmallOutsideTheHeavyLane`, `TestSweepCollectsAsManyAtOnceAsMemoryAllows`,
  `TestInterruptedSweepResumesBeforeWhatItWasCollecting` and `TestRequestDoesNotWaitBehindAllOfASweep`. `TestSweepOfManyLargerRepositoriesEndsInTime` now passes too. `TestSweepOfManyRepositoriesThatAreLargeForItsMemoryEndsInTime` is expected to fail.
- **Cost:** A sweep that finds garbage everywhere makes up to about 2,000 calls to the store a second, where it made 30. A lower rate bounds that.
  Its work now has upkeep's share of the processors. Up to 128 collections that each take over 10 s can be queued ahead of a `gc`, where there were 64.
