# Any writer could move a protected tag to a descendant

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** `git push --force` gave a tag with `no_force` one more commit, and `kedge repo restore` found nothing to undo.
- **Cause:** An update was called forced only if it did not descend from the old value.
- **Fix:** The receiver calls every move of a tag forced, in a push, an API call or a restore. Landings move only branches.
- **Test:** `TestProtectedTagCannotMoveForward` in `internal/server/api`.
