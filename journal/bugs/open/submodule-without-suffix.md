# Through a view's URL, a submodule `../lib` gets its parent

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** `git submodule update --remote` filled `lib/` with the parent's files. Any relative submodule's LFS requests went to the parent too.
- **Cause:** [The request is that of the view `agent/lib`](../fixed/submodule-through-view.md).
- **Fix:** A listing or an LFS batch is refused, with advice, if its view ends as a relative URL in the default branch's `.gitmodules` does.
  So it is for the 64 branches that were used last, if the view has no ref, and is named like another repository of the owner that the caller may read.
  Without those conditions each new agent's clone would read 64 trees, and any writer could stop another's view.
- **Left:** A submodule that the default branch lacks, if only an older or imported branch has it, or its repository is another owner's, is gone or cannot be read, or the view has a ref.
  The request does not say which branch was cloned, and is the same bytes as that of a view that is meant. So no server can refuse all of these and serve every such view.
- **Cost:** A listing through such a URL reads the default branch's root tree. One of an empty view also reads the namesake's index, if the token covers that. A view that is really named like a submodule must end in `*` or `%2F`.
- **Test:** `TestSubmoduleWithNoSuffixIsNotItsParent`. `TestSubmoduleThatOnlyABranchHasIsNotItsParent` was seen to fail without its fix. `TestUnreadableSubmoduleThatOnlyABranchHasIsNotItsParent` is expected to fail.
