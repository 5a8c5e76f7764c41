# A mistyped collection on the backup ended the copying

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** `kedge repo gc` of a name that never existed succeeded on a copy, and every later pass was refused.
- **Cause:** As for [the purge](mistyped-purge-succeeds-after-a-move.md). The collection then began a log, which claimed the copy.
- **Fix:** It answers "not found", and writes nothing.
- **Test:** `TestReadingAndMistypingLeaveACopyAlone`.
- **Cost:** None.
