# After a move, a source that had merged a landed change brought it back

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `moved-repository-relands-a-merged-in-change.sh`.
- **Showed:** A source on a newer base had merged another's branch, which was then squashed or rebased, and reverted. After a mirror the source landed, with the reverted change.
- **Cause:** Each of a source's commits was compared with the merge base of the whole source, which was not that commit's own.
- **Fix:** If a source has several bases, each of its commits is also compared with its own. The first fix was part of [one that was taken back](../open/unrecorded-landing-with-its-own-people.md).
- **Cost:** One more merge for each commit of the branch that has no row, and has the mark or the author's date of a commit of such a source.
- **Test:** `TestSourceThatMergedALandedChangeIsRefusedWhereNoRecordIs` in `lab/e2e`.
