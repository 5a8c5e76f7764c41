# Two planted bugs were caught only by luck

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestPlantedBugsAreCaught` missed `found-again-as-a-delta` in all 1,500 schedules, twice. `restore-ignores-collection` took 152.
  And one hunt held up all the others for minutes after its bug was caught.
- **Cause:** The first needs a repack that makes a delta of a whole blob under a slow clone, and the simulation's files were seldom alike. The second needs a
  whole collection inside one restore. `half-an-answer-will-do` makes some schedules spin until their timeout.
- **Fix:** Each has seeds of its own, in `aimed_test.go`: files that are alike, and restores whose tables are slow to write. About one schedule in five catches each.
  The symptoms and the 1,500 are the same, and no old seed changed. The real code is run on both kinds, and the first showed [a real bug](held-blob-damaged.md).
  A schedule that still runs 20 s after the catch is ended.
- **Test:** `TestPlantedBugsAreCaught`, `TestSchedulesWithAlikeFiles` and `TestSchedulesWithSlowRestores` in `lab/sim`.
