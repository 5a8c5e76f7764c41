# A purge misses an old fork once history has been rewritten

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the fixes to purges.
- **Showed:** An older build had undeleted the parent twice. Its history was rewritten, and the purge exited 0 while a fork served the secret. So did a purge with a narrow token, and one of the name that the parent had forgotten. If the parent was deleted, each purge failed with "try again".
- **Cause:** Where a line had lost selves, kin were those with the first commit of the present default branch, which a rewrite replaces. All others were passed over.
- **Fix:** Any commit that both still store proves a doubtful fork, and the proof lasts for the run. No commit disproves one: whatever the lines leave possible is [reported if it has the objects](../../decisions/kin.md#where-an-older-build-has-left-doubt).
- **Test:** `TestOldForkIsKinAfterItsParentHasBeenRewritten`, `TestPurgeTellsOfAnOldForkThatSharesNoCommitAnyMore` and `TestPurgeOfAnOldNameTellsOfTheRepositoryThatHasForgottenIt` in `maintain`.
