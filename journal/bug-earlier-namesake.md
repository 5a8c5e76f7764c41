# A ref that had a protected ref's short name before the protection is still taken for it

2027-01-05. **Open.** Class: security.

- **Showed:** With a tag and a branch `v1`, and then the tag protected, any writer moves the branch, and `git clone --branch v1` and the API
  give that commit. An earlier tag `main` likewise stays in front of the branch. So does a namesake that a trusted writer has let in.
- **Cause:** The rule on namesakes judges the updates that make a pair, and this pair was there first.
- **Fix:** None yet. To refuse the protection would let any writer keep a branch unprotected, by pushing its tag again. To freeze the branch
  would stop honest work in histories that have such pairs. To hide the ref would make listings wrong. Delete one of the two, or protect both.
- **Test:** `TestNamesakeFromBeforeAProtection` in `internal/server/api`, which is expected to fail.
