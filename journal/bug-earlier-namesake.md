# A ref that had a protected ref's short name before the protection is still taken for it

2027-01-05. **Partly fixed.** Class: security.

- **Showed:** With a tag and a branch `v1`, and then the tag protected, any writer moved the branch, and `git clone --branch v1` and the API
  gave that commit. An earlier tag `main` likewise stays in front of the branch. So does a namesake that a trusted writer has let in.
- **Cause:** The rule on namesakes judged only the updates that make a pair, and this pair was there first.
- **Fix:** While the protected tag is there, only an administrator or one of the tag's `writers` may move such a branch. Anyone may still delete it.
  A branch that is protected too is left to its own rules, so `no_force` alone lets any writer move it forward.
  **Still open:** the namesake keeps the value that it had, and is still taken for the protected ref. To refuse the protection would let any writer keep
  a branch unprotected, by pushing its tag again. To hide the ref would make listings wrong. Delete one of the two.
- **Test:** `TestEarlierBranchWithAProtectedTagsNameIsNotMoved` in `internal/server/api`, and there, expected to fail, `TestNamesakeFromBeforeAProtection`.
- **Cost:** In a history that has such pairs, work on the branch stops when the tag is protected, until the branch is protected too, or renamed.
