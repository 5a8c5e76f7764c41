# Protections do not bind a mirror's own refs

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A mirror forced a branch that has `no_force`. The manual says that it does, but `protection` promises to bind every push.
- **Cause:** The other host has accepted those changes, and the mirror promises to make its target equal to its source.
- **Tried:** The server judged a mirror's push by the protections before it logged it. The forced branch was then refused, but so was a plain fast-forward of a `landings_only` one.
  In both cases the next pass failed, with `--force` too, and so did `--finish`. It was not kept.
- **Left:** The two promises cannot both hold. A mirror that is bound stops at the first push to a `landings_only` branch, so protections could not be set before a cut-over, or copied from another Kedge. Only an administrator can set a mirror, and it [passes only for its own refs](../fixed/mirror-option-lifts-other-protections.md).
- **Test:** `TestProtectionBindsTheMirror` in `internal/admin` is expected to fail.
