# A ref that had a protected ref's short name before the protection was still taken for it

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the fixes to the API, protections, revocation and webhooks](../../reviews/checked-api.md).
- **Showed:** With a tag and a branch `v1`, and then the tag protected, any writer moved the branch, and `git clone --branch v1` and the API
  gave that commit. An earlier tag `main` likewise stayed in front of the branch. The protection succeeded without a word.
- **Cause:** The rule on namesakes judged only the updates that make a pair, and this pair was there first.
- **Fix:** A change of `protections` is refused while a protected ref has a namesake, and names it. The check is made again once the entry is in the log, after which
  no writer can add one. If one got in between, the answer is a failure that says so. Success thus means that no ref stands in front of a protected one.
  A writer cannot keep a ref unprotected by pushing its namesake again: `keep_namesakes` sets the protection all the same, and the namesake can then be deleted for good.
  Git still takes a namesake that is kept on purpose. But the API and the console give the short name to the protected ref, and only an administrator or one of a protected tag's
  `writers` may move its branch. To delete namesakes unasked would lose someone's refs, and to hide them would make listings wrong.
- **Test:** `TestNamesakeFromBeforeAProtection`, `TestProtectionIsRefusedForEveryNamesakeAndNoOtherRef`, `TestNamesakeThatRacesAProtectionIsReported`
  and `TestEarlierBranchWithAProtectedTagsNameIsNotMoved` in `internal/server/api`.
- **Cost:** A repository that has such pairs, as of a release's branch and tag, needs `keep_namesakes` at every change of its protections. Work on the branch stops when only its tag is protected.
  Such a change compares the names of the protected refs with the others, twice.
