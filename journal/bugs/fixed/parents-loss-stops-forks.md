# A file that only the parent has lost stops all its forks

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** The bucket lost a record that the parent had written after the fork. On a cold server every push to the fork failed, as did its `gc` and a fork of it. `verify` called it damaged, and named the parent's file.
  The fork could still be cloned, and nothing was lost.
- **Cause:** A fork [makes sure of its holds](../../decisions/lost-holds.md) by reading its ancestors' states, and a new fork logs a hold with each.
- **Tried:** While an ancestor's log was unreadable, a fork went by the copies of its holds, and a new fork stored only a copy (22ab2db). But a copy shows no release, and nothing orders it against a sweep. That caused new bugs:
  - A new fork's files counted against the ancestor's owner, and the ancestor's repair passed over them.
  - With many forks, [pushes got no answer](many-forks-hang-on-a-loss.md).
  - [A fork that was put back](damage-hides-a-release.md) lost its files. The fix for that [lost them in another way](renewed-copy-vouches-for-swept.md), and [stopped a fork after the repair](renewed-copies-hang-a-fork.md).
  - [A sweep missed a fork of a fork](sweep-misses-a-fork-of-a-fork.md). Nothing that a newer server does can keep the sweep of dcdfa21 from that.
- **Undone:** The old bug only refuses requests, and the new ones lost data. So a fork again waits for its ancestor's log, as in dcdfa21. No release had the attempt.
  A hold is also only a copy after the ancestor's index is put back, so two parts stay. The sweep lists the copies again, and a repair and the count of an owner's bytes read them.
- **Fix:** [Pins](../../decisions/pins.md) are objects in the bucket, so a fork reads no ancestor's log. One that has no pin, and cannot read that log, copies the files.
- **Test:** `TestForksOutlastDamageToAnAncestorsLog` in `maintain`. `TestForkGoesOnOnceItsAncestorsLogIsMended`, `TestReleaseBindsAForkWhoseAncestorsLogIsDamaged` and `TestForkOfAForkCountsInUsageAndRepair`.
