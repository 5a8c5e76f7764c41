# A test of `repair` raced the committer's read-back

2027-01-09. **Fixed.** Class: test.

- **Found by:** CI, which refused 9bc05f7a for it. The same commit had passed in a rehearsal.
- **Showed:** `TestRepairOutlastsALateReportOfDamageThatItHasMended` got a repair that put nothing back, in 4 runs of 1,000.
- **Cause:** A committer reads its last records back after it has answered, and mends a damaged one from the index. The test damaged a record before that read, so the repair found it whole. The system was right.
- **Fix:** `backUp` and `linkedKeys`, by which these tests choose what to harm, first wait for the read-backs. No assertion has changed.
- **Test:** That one. With each read-back delayed by up to 6 ms, it failed 21 times of 300 before, and never after.
