# A pass of the backup succeeds though an audit file was harmed before it was copied

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check of [the trail's fix](../fixed/copy-deletes-a-lost-audit-file.md), with `backup-passes-a-damaged-audit-file.sh`.
- **Shows:** The store damages or loses a file of the trail before any pass has copied it. Every pass then succeeds, and copies the damaged bytes, or the note alone. `kedge verify` does notice.
- **Cause:** `copyPlain` looks for damage only if the copy has a version to protect, and `copyOfTrail` takes a note whose file neither bucket has.
- **Left:** Not reached. The pass must fail without holding back that repository's changes.
- **Test:** `TestPassFailsForAFileOfTheTrailThatWasDamagedBeforeIt` is expected to fail.
