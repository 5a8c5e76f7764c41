# Through a view's URL, a submodule `../lib` gets its parent

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** `git submodule update --remote` fills `lib/` with the parent's files. Any relative submodule's LFS requests go to the parent too.
- **Cause:** [The request is that of the view `agent/lib`](../fixed/submodule-through-view.md).
- **Left:** Refuse such a view when the parent's `.gitmodules` makes it ambiguous. Not tried yet.
- **Test:** `TestSubmoduleWithNoSuffixIsNotItsParent` is expected to fail.
