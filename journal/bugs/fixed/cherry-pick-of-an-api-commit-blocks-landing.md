# A branch with a cherry-pick of one of the API's commits could not land

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix that caused it](landing-without-a-record-lands-again.md), with `cherry-pick-of-an-api-commit-blocks-landing.sh`. No release had it.
- **Showed:** An agent picked a fix that the API had committed to `main`. Its branch was refused as building on a landed commit, and the refusal's `git rebase` would discard the work beneath the pick. After a revert, a pick of the fix was called landed.
- **Cause:** Any commit whose committer has no email was taken for an unrecorded copy. And all that was beneath a matched commit was taken to have landed.
- **Fix:** A commit whose author is its committer, as the API's are, is [no copy](twin-api-commits-block-a-merge.md). A source is said to build on an unmarked copy only if each commit beneath has one too.
- **Cost:** Where no row is, work on top of an earlier release's rebase that dropped a commit is merged, as that release would merge it.
- **Test:** `TestPickOfACommitOfTheAPILandsLikeAnyOther` in `lab/e2e`, and `TestUnmarkedCopyStandsOnlyForItsOwnSource` in `land`.
- **Since then:** `pick-of-an-authored-api-commit.sh` showed it again, for a commit with an author and a committer of no email, picked within 60 s. A server now gives such a commit a mark that matches nothing. Those that 81d06a91 made have none, so a pick from their first minute is still taken for their source.
