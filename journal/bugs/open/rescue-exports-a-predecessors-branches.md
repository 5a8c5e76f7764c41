# After a lost manifest, a rescue can export the branches of an earlier repository of the name

2027-01-09. **Partly fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A repository was deleted, and another took its name. The bucket lost a manifest. The rescue had the deleted one's branches too, and did not say that it had no bans.
- **Cause:** Only the manifest says whose each ref table is, so the rescue stacked them all.
- **Fix:** It reads the stored events. If those show a deletion, it keeps only the refs that they name after it, which for a fork leaves out the inherited ones. Otherwise it warns of such refs. It always says that the bans are lost.
- **Left:** An undelete names none of its refs, and an erased repository's events are gone while its forks may still pin its tables. A table would have to name its repository.
- **Test:** `TestRescueLeavesOutThePredecessorsBranches` in `maintain` passes. `TestRescueOfAnUndeleteLeavesOutThePredecessorsBranches` is expected to fail.
