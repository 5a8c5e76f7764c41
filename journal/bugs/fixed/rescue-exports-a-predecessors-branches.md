# After a lost manifest, a rescue exported the branches of an earlier repository of the name

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A repository was deleted, and another took its name. The bucket lost a manifest. The rescue had the deleted one's branches too, and did not say that it had no bans.
- **Cause:** Only the manifest says whose each ref table is, so the rescue stacked them all.
- **Fix:** If the bucket may have another repository's tables, the rescue keeps only the refs that the stored events name after the last deletion, and [those in the same tables](rescue-drops-a-reforks-own-branches.md). It lists the rest in a file, and keeps their objects, which no import sends until the operator makes the refs. The signs are a deletion among the events, or pins together with an `erased/` key. Each sweep of a reused name with forks now writes that key, so a name that an older build swept has it from its next sweep. The rescue always says that the bans are lost.
- **Cost:** After an undelete, the repository's own idle refs may be in that file too.
- **Test:** `TestRescueLeavesOutThePredecessorsBranches`, `TestRescueOfAnUndeleteLeavesOutThePredecessorsBranches` and `TestRescueSetsAsideWhatAForkKeepsOfAnErasedPredecessor` in `maintain`.
