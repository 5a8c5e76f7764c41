# A restore from the backup took a log beyond the backup's positions

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** After `export --bucket COPY` and `import --replace`, a start on the copy went on from trillions below the followers' cursors.
- **Cause:** The export named the copy's position, and the import added the clock's to that.
- **Fix:** An export from an unused copy names the position that the source had. An import skips a quarter of a copy's lead past a log that is ahead of the clock.
- **Test:** `TestRestoreFromACopyLeavesTheCopyAhead`, `TestImportOfALogThatIsAheadOfTheClockStaysBelowACopy`. [An export through a rehearsal's server](restore-from-a-rehearsal-passes-the-copy.md) was fixed later.
- **Cost:** A log that is ahead of the clock must gain under 2³⁸ entries between its export and the import: 160 days at 20,000 a second.
