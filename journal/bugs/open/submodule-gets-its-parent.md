# A submodule that only a branch has can still be filled with its parent's files

2027-01-10. **Partly fixed.** Class: wrong answer.

- **Found by:** The journal admitted it.
- **Showed:** In a clone of `URL/only/agent/42`, `git submodule update --remote` filled `lib` with the parent's files, since a branch `agent/lib/x` existed. It needs a relative URL with no `.git`, which the default branch lacks.
  So it is if the token's view or prefix covers that name, beyond [the record's bounds](../../decisions/know-the-submodules.md), or before an older repository's first scan.
- **Cause:** The request is that of the view `agent/lib`, to the byte. [The fix](../fixed/submodule-without-suffix.md) refuses it only where that cannot let one agent block another's view.
- **Fix:** The view is now also refused, though it has refs, if one of the token's own branches has the submodule: the first 256 under its prefixes, or in its view if that [shares no ref with the URL's](../fixed/agent-blocks-anothers-view-for-ci.md). The name must be from that agent or an administrator, so no other agent can block it.
  It costs only a listing whose view ends in a recorded name, and is not the token's own.
- **No whole fix is possible** while these URLs are served. With Git 2.39.5 behind a recording server, `git clone URL/only/agent/lib` and `git submodule add ../lib` in a clone of `URL/only/agent/42` each made three requests, equal in every header and byte.
  The second needs no stored `.gitmodules` at all, so no record can tell them apart. For a token of all refs, a refusal by the record would let any writer block any view.
- **Not chosen:** To leave out `HEAD`: a plain clone of that view would be empty, and `branch = main` would still get the parent. To refuse the subject who brought the name: agents may share a subject.
  To put the view before the repository's name would end it, and break every URL in use.
- **Test:** `TestSubmoduleOfTheTokensOwnBranchIsNotItsParent` in `lab/e2e`. `TestSubmoduleOfABranchIsNotItsParentThoughTheViewHasRefs` there is expected to fail.
