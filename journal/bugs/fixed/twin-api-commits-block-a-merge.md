# One fix, committed to two branches within a second, kept them from being merged

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [an earlier fix](cherry-pick-of-an-api-commit-blocks-landing.md), with `twin-api-commits-block-a-merge.sh`.
- **Showed:** A bot committed a fix through the API to `main` and to `release`. The merge of `release` was refused as building on a landed commit.
- **Cause:** The two had one author and one committer, so either was taken for an unmarked copy of the other.
- **Fix:** An unmarked commit is no copy if its author is its committer, or its committer is the source's.
- **Cost:** Where no row is, an earlier release's squash of an API commit from the same second and subject can land again, as it could in that release. Nothing tells it from a twin.
- **Test:** `TestTwinCommitsOfTheAPIAreNoCopies` in `land`.
