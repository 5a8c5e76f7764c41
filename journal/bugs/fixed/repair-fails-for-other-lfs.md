# `kedge repair` failed for an LFS object that was another repository's, or had been uploaded again

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [deleted repositories' objects](repair-misses-deleted-lfs.md).
- **Showed:** The repair of a sound parent failed for a loss in a deleted repository that had once had its fork's name. A repair also failed after an undelete that a push had mended, and advised that push again.
- **Cause:** It counted every loss under a fork's name, though it puts back only what the fork borrows. And it checked a deleted repository by itself, though it lived on.
- **Fix:** Of a fork's losses, only those count that the repair would put back. A deleted repository that has been undeleted is checked where it lives on. For one that has not, the advice is a copy, or an undelete first.
  A second undelete of the same deletion comes back without what was uploaded after the first, and `verify` says so.
- **Test:** `TestRepairOfAParentPassesOverWhatAForkHasLostOfItsOwn` and `TestRepairPassesOnceAnUndeletedRepositoryIsMendedByAPush` in `maintain`.
