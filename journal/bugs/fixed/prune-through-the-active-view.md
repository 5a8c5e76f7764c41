# A prune through the active view, and then `git push --mirror`, deletes the idle refs

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** `git fetch --prune` drops its copies of the refs that the view leaves out, and the push deletes the originals. They can be restored within the window.
  Above 10,000 refs a push's own list is shortened, so `--prune`, `--mirror` and `:` skip refs in silence.
- **Cause:** Git takes a listing for complete.
- **Fix:** [One rule](../../decisions/one-rule-for-pruning.md) has replaced three guesses about what a client once listed. In a repository that has outgrown the view, a push of several refs deletes only those in use, unless it says `-o delete-refs`.
  That a shortened push listing skips refs, and that a lone deletion passes, is the view's contract.
- **Cost:** To delete several idle refs takes the option or `URL/only/refs`, also in a small repository whose past is unknown.
- **Test:** `TestPushOfSeveralRefsDeletesOnlyThoseInUse`, `TestMirrorPushAfterAPruneThroughTheActiveViewDeletesNothing`, `TestRefsOfAnImportAreIdleFromTheStart`, `TestRepositoryThatWasAlwaysSmallIsPrunedAsGitWould`.
