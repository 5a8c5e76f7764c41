# A log at position 2⁴⁸ shares positions with its import

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent reading of the journal, [which admitted it](../fixed/import-stays-below-old-positions.md).
- **Showed:** After a `skip` to the limit, an export and an import, a new event has a position that the old log had used.
- **Cause:** One skip has a limit, and an import makes only one.
- **Left:** Let an import skip again, up to the limit on all skips. Not tried yet.
- **Test:** `TestImportOfALogAtTheLimitSharesNoPosition` in `internal/admin` is expected to fail.
