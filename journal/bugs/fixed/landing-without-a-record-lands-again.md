# A squash or a rebase that no row told of landed again

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** The manual, which admitted it.
- **Showed:** A change landed, and was reverted or edited. Its repeat landed again if the repository had come by an export or a mirror, or the first landing was from below level 9. So did an earlier commit of a squashed source, on a branch that got the squash by a merge.
- **Cause:** Only rows said what had landed, and there were none for those.
- **Fix:** A landing's own commits show it. One that has a server's committer and the source's author, to the second, is taken for a copy if landing the source on its parent gives its very tree. The branch's line notes such commits as it reads them anyway. Each recorded copy has a row for itself, so a source that was amended since can still land. A squash's earlier commits have a row for other branches, where the squash's files decide: it has all of the commit, none of it, or the landing is refused.
- **Cost:** Two rows for each commit that is squashed or rebased, in place of one. [Three cases needed a mark](../open/unrecorded-landing-with-its-own-people.md).
- **Test:** `TestLandingIsKnownByItsCommitsWhereNoRecordIs` and `TestEarlierCommitOfASquashIsKnownOnABranchThatMergedIt` in `lab/e2e`.
