# A clone of a release branch was sent all of main again

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `release-branch-fetches-all-again.sh`.
- **Showed:** A clone of a branch with 1,100 commits of its own fetched `main`, and was sent a whole segment with its 130 MiB of large blobs. With 1,000 it was sent only what it lacked.
- **Cause:** The walk from the client's commits to its segment gave up after 1,024, and that was taken for "they do not meet".
  Likewise only the haves themselves were looked for in later segments. A branch that had been merged, but for its last commit, was sent again.
- **Fix:** One walk follows the client's commits until each line is in some segment, and both questions are answered from it. It has no limit of its own: the usual plan walks the same commits, and the request's meter counts them.
- **Test:** `TestFetchFromAReleaseBranchHasOnlyWhatTheClientLacks` in `maintain`.
- **Cost:** A far fetch reads each of the client's commits that is in no segment.
