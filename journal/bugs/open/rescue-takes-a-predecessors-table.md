# A rescue takes a deleted repository's ref table for its own

2027-01-09. **Open.** Class: security.

- **Found by:** An independent check of [an earlier fix](../fixed/rescue-drops-a-reforks-own-branches.md).
- **Showed:** A repository with `main` and `private` was deleted. The next of its name got the same `main`, and lost its manifest and its ref table. The export had `private`, and no `unproven-refs`.
- **Cause:** If only one table has a value that the repository has set, the rescue takes that table for the repository's own. That is wrong if its own is lost or damaged.
- **Left:** Nothing was built. A value could prove nothing if the events before the deletion have it too, but those of an erased repository are gone. A table could prove nothing if it is older than the deletion, but so may be those of a fork or an undelete.
- **Test:** `TestRescueWithoutItsTableLeavesOutThePredecessorsBranches` in `maintain` is expected to fail.
