# In a `merge=union` file, a repeated landing can still be misjudged

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix for doubled lines](../fixed/repeated-squash-doubles-a-line.md).
- **Showed:** A repeated squash doubled a line that it had moved, and brought back one that had since been corrected. A reverted landing got a conflict if someone had added one of its lines elsewhere.
- **Cause:** Counts of lines cannot tell a revert from an edit. A correction gives the same three texts as a revert that is followed by another's new line.
- **Fix:** The lines of the source's last landing are followed through the file's later versions. The repeat conflicts if a line that replaced one of them is still there, or if it would double any line.
  It lands if one has gone and the whole change applies as it would to any other file.
  An independent check showed that the first version doubled a line that an earlier landing of the branch had brought: `TestRepeatDoublesNoLineOfAnEarlierLandingInAUnion`.
  A second still doubled one in 2 of 350 random histories. So a reverted landing conflicts if someone has added one of its lines, as it did before this fix.
- **Finding that landing:** A server indexes a branch's landings in memory, back to the oldest merge base that it is asked about, and reads each event once. It is asked only if a union settles a conflict or doubles a line.
  Only the second still searches all retained events. A large squash now has the same flattened source each time, so it is found too.
  If the events end before the merge base, the branch's last 4,096 first parents are searched. A commit is that landing if it has the source's author and date, and the tree that merging the source there gives.
  At a merge, the file is followed through the parent that has the same version, as `git log` does. So a revert that was merged counts as one.
- **Left:** After the window, a repeat lands again if its first landing had another author, or is not among those commits. So it does in a fork, until one of that fork's own events has expired.
  The same bounds hold for [a repeat among equal lines](../fixed/repeat-doubles-a-plain-file.md) in any file. That check counts lines, so it does not see a change that only moves some.
  A later check showed that it takes the removal of an equal line for a revert. That is mended only where the file is again as the landing left it. Counting additions too was tried, and made [honest landings conflict](../fixed/reverted-plain-file-conflicts.md).
  A commit does not name its source, and to merge again at every commit would hold up the branch's other landings.
  If the file has been renamed since, or following it takes over 16,384 commits or 256 MiB, a repeat conflicts even if it was reverted.
  One commit that reverts a line and puts another in its place is a correction. A reverted move still conflicts once a line has been added beside its old place, where the union would keep it twice.
- **Test:** `TestRepeatedLandingBringsNoCorrectedLineBackToAUnion`, `TestRepeatedLargeSquashBringsNoCorrectedLineBackToAUnion` and
  `TestRepeatedSquashDoublesNoLineThatItMovedInAUnion` in `lab/e2e`. `TestLandingsReadEachEventOnceAndNoneFromBeforeTheirBases` in `land` counts the reads.
  `TestRepeatAfterTheWindowBringsNoCorrectedLineBackToAUnion` and `TestUnionLandsAgainAfterARevertThatWasMerged` were expected failures until their fixes. `TestRevertedUnionLandsAgainThoughAnotherHasAddedOneOfItsLines` is expected to fail.
- **Cost:** The first such landing on a server reads the branch's events since its merge base. The index shares the bound of the branch's cached history, where a landing counts as two commits. One from a base that is older than the window reads up to 4,096 commits. None of this has been timed.
