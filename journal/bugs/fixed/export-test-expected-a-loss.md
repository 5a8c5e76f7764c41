# A test expected an export to fail that could still succeed

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** Once, under load, the export of `TestExportOfOlderPositionAgainstCollection/retain_1s` succeeded. It did not recur in 34 runs.
- **Cause:** From its output, and by reading. The test released the export once the position had expired. But the export had begun a second attempt
  before then, and a sweep spares what an answer reads. So its objects were still there.
- **Fix:** The test also waits until those objects are gone from the bucket. What it requires of the export is the same.
- **Test:** That one.
