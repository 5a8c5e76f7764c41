# Through a view's URL, a submodule `../lib` gets its parent

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** `git submodule update --remote` filled `lib/` with the parent's files. Any relative submodule's LFS requests went to the parent too.
- **Cause:** [The request is that of the view `agent/lib`](../fixed/submodule-through-view.md).
- **Fix:** A listing or an LFS batch is refused, with advice, if its view ends as a relative URL in the default branch's `.gitmodules` does.
- **Left:** A submodule that only another branch has. The request does not say which branch was cloned. To read every branch's `.gitmodules` would cost each fetch what the view saves, and let any writer stop another's view.
- **Cost:** A listing through such a URL reads the default branch's root tree. A view that is really named so must end in `*` or `%2F`.
- **Test:** `TestSubmoduleWithNoSuffixIsNotItsParent`. `TestSubmoduleThatOnlyABranchHasIsNotItsParent` is expected to fail.
