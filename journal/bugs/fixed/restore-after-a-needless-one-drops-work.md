# A second restore drops later work if the first had nothing to do

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A branch was deleted or rewound, and its owner pushed it back. `kedge repo restore` then had nothing to do. Run again after more pushes, it dropped their commits.
  Also, a writer who forced a branch with `-o kedge-restore=1` made the command say that it had been restored, with status 0.
- **Cause:** Only a restore's own push marked a loss as undone. A mark whose position had expired was believed.
- **Fix:** A loss is undone once the ref has that value again. A mark that the log cannot confirm changes nothing, and fails with the advice to give `--at`.
- **Test:** `TestRestoreOfALossThatWasUndoneDropsNoLaterWork` and `TestMarkWithAnExpiredPositionIsNotCalledARestore` in `internal/admin`.
