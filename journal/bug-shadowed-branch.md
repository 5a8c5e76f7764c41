# A tag could take the place of a protected branch

2027-01-05. **Fixed.** Class: security.

- **Showed:** With `main` protected, another writer pushed `refs/tags/main` or `refs/main`, and `git fetch URL main` got that
  commit.
- **Cause:** Git resolves a short name through several folders, and a protection covered one.
- **Fix:** The log refuses a ref that would be taken for a protected one, in a push or a restore (`wal/shadow.go`). That includes
  a tag `origin/main`, and a new branch with a protected tag's name. A namesake from before the protection stays, and cannot be
  moved.
- **Test:** `TestNoRefShadowsAProtectedOne` in `internal/server/api`.
- **Cost:** A new verdict in the log. A tag and a branch can no longer share a protected name, unless a pattern with `*` covers it
  and a writer of the one gives the other the same commit.
