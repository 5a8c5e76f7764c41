# A file that only the parent had lost stopped all its forks

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** The bucket lost a record that the parent had written after the fork. On a cold server every push to the fork failed, as did its `gc` and a fork of it. `verify` called it damaged.
- **Cause:** A fork [makes sure of its holds](lost-holds.md) by reading its ancestors' states, and a new fork logs a hold with each.
- **Fix:** If an ancestor's log is lost or damaged, a hold counts if its copy is there, less what the readable files of that log release. If that does not cover all that the fork borrows, it fails as before.
  A fork or an undelete stores only the copy of its hold on such an ancestor. Every sweep honours that, as it does after a restore. The sweep now looks for new copies once it has asked the forks.
  An independent tester then found that such a hold counted against the ancestor's owner, and that the ancestor's repair passed over its files. Both now read the copies too.
  What cannot be seen is a release in the very file that is lost. That matters only if an older index of the fork has been put back too, and [has its own fix](bug-damage-hides-a-release.md).
- **Test:** `TestForksOutlastDamageToAnAncestorsLog`, `TestHoldThatWasNeverLoggedCountsInUsageAndRepair` and `TestReleaseBindsAForkWhoseAncestorsLogIsDamaged` in `maintain`.
- **Cost:** Until the repair, each push to such a fork reads the ancestor's records since its checkpoint, and [the first may read every copy of a hold](bug-many-forks-hang-on-a-loss.md). A sweep that finds a copy which is not logged lists them again, and a count of an owner's bytes or a repair lists them once.
