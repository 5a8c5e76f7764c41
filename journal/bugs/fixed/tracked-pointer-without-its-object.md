# A tracked LFS pointer was acknowledged without its object, in three ways

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, from the limits of [an earlier fix](pointer-tracked-later.md).
- **Showed:** Two landings raced, one with an untracked pointer and one with its rule. Or only a commit between the old tip and the new tracked a stored pointer. Or the new rule was over more than 262,144 entries of trees.
- **Cause:** Only a landing's trial was checked, on the branch as it was. Only tips were compared with their bases. And a search that gave up was taken to have found nothing.
- **Fix:** The stack checks each landing again as it joins, in a queue's candidates too. Each new commit is compared with its first parent, and one that gains a pointer is then compared with the bases.
  The comparison walks two trees side by side, with no map, so its bound is 8 million entries, and new trees are free. Beyond that the change is refused. Rules that take too much work count as tracking.
  An independent check, with `many-branches-are-refused-for-lfs-rules.sh`, found that the bound then refused 400 plain branches, since each was compared first with another's base, across an old edit of the rules. Each now begins with its own: `TestManyBranchesFromBothSidesOfAnOldRuleAreTaken`.
- **Cost:** Where there are rules for Git LFS, the stacker reads the folders that a landing changes, and all folders under a rule that it changes. Other landings on that branch wait meanwhile.
  A change that replaces the top rules of a million files about eight times must be sent in parts.
- **Test:** `TestLandingsThatRaceCannotTrackAPointerBetweenThem`, `TestPointerThatOnlyACommitBetweenTipsTracksNeedsItsObject` and `TestNewRuleInAHugeTreeIsCheckedOrRefused`.
