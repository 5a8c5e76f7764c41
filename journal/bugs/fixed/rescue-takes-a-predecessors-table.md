# A rescue takes a deleted repository's ref table for its own

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of [an earlier fix](../fixed/rescue-drops-a-reforks-own-branches.md).
- **Showed:** A repository with `main` and `private` was deleted. The next of its name got the same `main`, and lost its manifest and its ref table. The export had `private`, and no `unproven-refs`.
- **Cause:** If only one table had a value that the repository had set, the rescue took that table for the repository's own. That is wrong if its own is lost. And if the file with the deletion's event was lost, it took every table. Without the deletion's record, it replayed both repositories as one.
- **Fix:** A table is the repository's own only if it has a value that no earlier one can have had: the events are unbroken from position 1, no earlier repository was a fork or an undelete, and none of their events has the value. An event proves a ref only if none can be missing between it and the checkpoint. The first checkpoint of a reused name writes its `erased/` key, so the rescue knows of the deletion without its event. A name that an older build reused gets the key at its next sweep. A deletion ends a generation, so after lost records in which one ended, no ref is proven.
- **Cost:** After a lost manifest, a reused name often has all its refs in `unproven-refs`. One more write when a name is reused, and one more read in each of its sweeps.
- **Test:** `TestRescueWithoutItsTableLeavesOutThePredecessorsBranches`, `TestRescueWithoutTheDeletionsRecordLeavesOutThePredecessorsBranches` and `TestRescueWithoutTheDeletionsEventLeavesOutThePredecessorsBranches` in `maintain`.
