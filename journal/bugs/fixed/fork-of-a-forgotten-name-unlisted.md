# A fork is not listed if an older build has forgotten its parent's old name

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** Random histories on the programs of formats 4 to 6.
- **Shows:** One of those builds renames a repository, and then undeletes it again. Once it has been repacked, `GET ~/forks` lacks the forks that were made under its first name. If such a repository is undeleted under two names, each also listed the other's later forks.
- **Cause:** Those builds dropped earlier selves from a lineage. Nothing that is stored still links the two names.
- **Fix:** For most of the second half. A fork's parent counts as a forgotten self only if the gap in the version has room for it, and the lineage has none of that parent's earlier selves which would have been dropped with it. Seed 13 of `TestRandomHistoriesWithCopiesAndPauses` shows that. The model now also knows what those builds forgot. It no longer skips such histories: it wants each relative that is left to be reported, and then purges it by name.
  An independent check then found a twin's fork listed after one more undelete in place. The gap must now have room for the parent's earlier selves too, and a parent that still lives is no forgotten self. `TestTwinsForkIsNotListedThoughAnOlderBuildHasShortenedTheLine` shows both.
- **Then left:** A twin's fork is still listed if that twin has since been deleted, even if it was then undeleted, and the gap is large enough to hide it. The gap is only a sum. To list no such fork would leave out true ones.
- **Tried:** The owners of its files give the name for as long as it borrows any. The gap in its version gives the position of the forgotten deletion, but not whose log that was in. No exact answer exists: push one history to two names, fork each, delete both, and rename either. Once the window has passed, the bucket is the same whichever was renamed. So the list leaves such a fork out, and a purge reports it for as long as it has the objects. So it is with a fork under the same name that no longer shares a commit with its parent.
- **Last fix:** The link is gone, but the parent knows that its lineage has a gap. So `GET ~/forks` of such a parent gets 409, unless it asks for a `partial` list. A row that rests on a forgotten self is marked `doubtful`.
- **Test:** `TestListOfForksIsCalledPartialIfAnOlderBuildHasForgottenAName` and `TestDeletedTwinsForkIsCalledDoubtfulIfAnOlderBuildHasForgottenManySelves` in `maintain`. `TestListOfForksThatMayBePartialMustBeAskedFor` in `server`.
- **Cost:** Only a repository that was undeleted, and whose lineage a build from before format 7 has shortened, needs the parameter.
