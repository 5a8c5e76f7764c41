# An independent check of the fixes to objects, fetches and running answers

2027-01-05.

- **Running answers.** Staged: the end of the window, deletion, a name that is used again, forks, a server that cannot write, a reader that
  never ends. Found [three gaps](../bugs/fixed/answer-gaps.md) and [a purge that could be put off](../bugs/fixed/reader-delays-purge.md), now fixed, and
  [one that is open](../bugs/open/answer-that-cannot-be-marked.md). Fetches, bundles, files and archives now have a test that they are marked.
- **The drill `swept-blocks`** broke a fetch twice in about 50 runs; the one that was traced was [a false alarm](../bugs/fixed/cut-off-check-finds-another-store.md). On a slow machine it
  had time for one round only, and in three runs no reader met a swept pack. It now always has the round with a collection too.
- **The empty delta.** `gc` left it in a pack that needed no other repack. It now mends it, and `verify`'s report has a test.
- **Refusals.** Git's own history up to 2008 goes in, and so do pushes by Git with compression off, libgit2 and Dulwich.
- **`--deepen`.** A depth-1 clone of that history gains one commit from `--deepen=1`, with Git 2.39 and 2.55 in both protocols. No way was
  found to spare [refs that are not named](../bugs/fixed/deepen-cuts-other-refs.md), nor to send less in v0 after the merge of an old branch.
- **Only read:** the goroutines of replicas, committers and ref tables, which reach mapped files through guarded copies, and the walks
  of history, which look at their context for each commit. Nothing was found.

## Changed tests

- `TestDeepenInProtocolV0KeepsWhatItFetches` was weaker than the test that it replaced: a server that never deepened would have passed. With
  Git 2.55 it now also wants the refs and every commit that stock Git gives a copy of the same client.
- `TestDeepenAfterAMergeOfAnOldBranchSendsLittle` wants 18 commits in v0, and not 4. That is still exact, and needed:
  4 would cut the client of `TestDeepenKeepsAFetchedMergeOfAnOldBranch`, whose first request is the same.
