# On a slow store, API commits that race for one branch fail

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent reading of [the figures](../../decisions/progress.md#figures) for the fixes of [rivals](../fixed/slow-store-makes-rivals.md) and of [servers with no peers](no-peers-on-a-slow-store.md) on a slow store.
- **Showed:** Four processes took 150 commits to one branch in 30 s, at 2 s a write. 98 got 504, and with no peers 119. At 1 s a write it was 81.
  While a landing [could wait for 45 s](../fixed/verdict-outlasts-its-promise.md), none was unknown, and 22 to 60 got 503. Other landings take the same path, and were not run.
- **Cause:** A stack then takes 2 to 4 s or more, and the limits in `land` do not grow with it.
  A receiver leaves its stacker once it has not seen the log move for 5 s, and the next becomes a rival. With no peers, all are rivals. The winner yields for only 3 s, so one can lose every race until its landings' 12 s end.
  Also, a stack that has taken 100 ms to merge withdraws the remaining landings that have waited 3 s, and none is sent again after 9 s.
- **Tried:** With the longer wait, a receiver that stays with its stacker for 43 s. On the crowded machine, 52 and 62 were still refused, probably for the second cause. It would also slow the failover from a stuck stacker, and cannot help a server with no peers.
- **Fix:** 2027-01-10. With peers, [the cause was another:](../../decisions/parcels.md#racing-commits) commits that were pushed directly beat every stack.
- **Left:** With no peers, each server is a stacker, and each turn needs an adoption of about five writes.
- **Test:** `TestRacingCommitsAllLandOnASlowStore` in `server` passes with peers, and is expected to fail without.
- **Since then:** `slow-store-leaves-pushes-unknown.py` showed that at 2.8 s a write, plain pushes and merges often end unknown too, with peers. 81d06a91 does the same. It was not traced.
