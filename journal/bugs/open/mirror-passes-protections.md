# Protections do not bind a mirror's own refs

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A mirror forced a branch that has `no_force`. The manual says that it does, but `protection` promises to bind every push.
- **Cause:** The other host has accepted those changes, and the mirror promises to make its target equal to its source.
- **Left:** The two promises cannot both hold. A mirror that was bound would stop at the first push to a `landings_only` branch, so protections could not be set before a cut-over. Only an administrator can set a mirror, and it [passes only for its own refs](../fixed/mirror-option-lifts-other-protections.md).
- **Test:** `TestProtectionBindsTheMirror` in `internal/admin` is expected to fail.
