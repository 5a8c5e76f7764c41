# A tag could take the place of a protected branch

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** With `main` protected, another writer pushed `refs/tags/main` or `refs/main`, and `git fetch URL main` got that
  commit.
- **Cause:** Git resolves a short name through several folders, and a protection covered one.
- **Fix:** The log refuses a ref that would be taken for a protected one, in a push or a restore (`wal/shadow.go`). That includes
  a tag `origin/main`, and a new branch with a protected tag's name. For a namesake from before the protection, see [that](earlier-namesake.md).
  An independent check found three ways round, now closed. Under `*` any writer could tag `main` at its present commit, or branch from a
  protected tag and then move the branch. A namesake could be planted before its protected ref. And the API took a branch `heads/main` for
  `GET ~/refs/heads/main`, and a branch `tags/v1` for the tag. It also found that `refs/remotes/origin/main` was refused for no reason.
- **Test:** `TestNoRefShadowsAProtectedOne`, `TestOnlyAChosenWriterGivesAProtectedRefANamesake`,
  `TestProtectedRefIsNotMadeBehindAPlantedOne` and `TestNoRefIsTakenForAFullerName` in `internal/server/api`.
- **Cost:** A new verdict in the log. A tag and a branch can no longer share a protected name, unless a pattern with `*` covers it
  and an administrator, or one who is named in `writers`, gives both the same commit. A new protected ref takes up to three more lookups.
