# A rollup that is written during a purge keeps the secret

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent reading of the purge.
- **Showed:** A server was paused before it stored a rollup. The purge exited 0, and then the bucket had the secret again, until a later collection.
- **Cause:** The write had no condition.
- **Fix:** A rollup is swapped for a version that was there while its generation was open. The sweep deletes that version, so a late swap fails. That costs one more read for each rollup, and one more small write for the first of a generation.
- **Test:** `TestRollupThatIsPausedOverAPurgeKeepsNoSecret` and `TestRollupDoesNotLandAfterItsSweep` in `maintain`.
