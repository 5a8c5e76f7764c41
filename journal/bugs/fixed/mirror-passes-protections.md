# Protections do not bind a mirror's own refs

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A mirror forced a branch that has `no_force`. The manual says that it does, but `protection` promises to bind every push.
- **Cause:** The other host has accepted those changes, and the mirror promises to make its target equal to its source.
- **Fix:** From format 9, `no_force` and `no_delete` bind a mirror's push, and hold back only that ref. An earlier trial failed because it also applied `landings_only`. Who may write, and after which checks, is for the source to judge. See [the decision](../../decisions/mirror-destroys-nothing.md).
- **Test:** `TestProtectionBindsTheMirror` in `internal/admin`, and `TestOnlyProtectionsAgainstLossBindAMirror` in `wal`.
