# A pass of the backup succeeded though an audit file was harmed before it was copied

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the trail's fix](copy-deletes-a-lost-audit-file.md), with `backup-passes-a-damaged-audit-file.sh`.
- **Showed:** The store damaged or lost a file of the trail before any pass had copied it. Every pass then succeeded, and copied the damaged bytes, or the note alone.
- **Cause:** `copyPlain` looked for damage only if the copy had a version to protect, and `copyOfTrail` took a note whose file neither bucket had.
- **Fix:** Damaged bytes are never copied. The copy gets the file's note, so that it shows the gap too, and each pass fails and names the file. The repository's changes are still copied. A lost file counts by the rule of `kedge verify`, so one that was swept or written again under another name does not. Often no good copy exists, so `--accept` gives such a file up for good.
- **Test:** `TestPassFailsForAFileOfTheTrailThatWasHarmedBeforeIt` and `TestPassTakesANoteWhoseEventsAnotherFileHas`.
- **Cost:** Each file is decoded as it is copied. While one is bad, each pass reads it again.
