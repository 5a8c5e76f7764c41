# After a move to a backup, `mirror --push` removed what the backup lacked from the other host

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent reading of the tests that an undone fix had removed.
- **Showed:** It rewound `main` and deleted a branch, whose last copy that host may have had, and exited with 0.
- **Cause:** Its record vouched for values that a lost part of the log had set.
- **Fix:** If the record's position is one that the log has not reached, or has skipped, it vouches for nothing. Those refs are named, and left alone.
- **Test:** `TestPushMirrorKeepsWhatARecoveredLogHasLost` in `lab/e2e`.
- **Cost:** One more request in each survey.
