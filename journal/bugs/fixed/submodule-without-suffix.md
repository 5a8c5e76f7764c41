# Through a view's URL, a submodule `../lib` gets its parent

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** `git submodule update --remote` filled `lib/` with the parent's files. Any relative submodule's LFS requests went to the parent too.
- **Cause:** [The request is that of the view `agent/lib`](submodule-through-view.md).
- **Fix:** A listing or an LFS batch is refused, with advice, if its view ends as a relative URL of the default branch does. [The log records those of the other branches](../../decisions/know-the-submodules.md), which refuse too.
  By contract those never refuse a push, a view that has refs, or a token that was made for the view, so that no agent can block another.
- **Cost:** A view that is really named like a submodule must end in `*` or `%2F`.
- **Test:** `TestSubmoduleWithNoSuffixIsNotItsParent`, `TestSubmoduleThatOnlyABranchHasIsNotItsParent`, `TestSubmodulesAreRecordedAtEveryDoor`, `TestSubmodulesOfAnOlderRepositoryAreKnown`, `TestNoAgentCanBlockAnothersView`.
