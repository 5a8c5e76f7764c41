# A repair of the copy wrote to its log, and every later pass blamed the source

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The copy had a damaged pin, and `repair` of the copy succeeded. From then on each pass said that the source's index was an older one, and advised `take-back`, which would have dropped pushes.
- **Cause:** The repair logged a new pin in the copy. It also logged when it replaced a lost table of LFS objects, or dropped a derived file. Other commands claim a copy before they change it, or refuse it. `repair` and `bucket format` did neither.
- **Fix:** In an unused copy, a repair can swap no index. It writes pins again as a pass does, under their old names, and reports as lost each file that it cannot put back. `bucket format` does not raise such a copy's level. A pass says that the damaged pin is the copy's.
- **Limits:** A copy whose log has already diverged needs `--accept` once for each such index.
- **Test:** `TestRepairOfACopyLeavesItsLogsAlone` in `bucketcopy` loses each file and membership in turn. It failed without the fix, and so did `TestFormatOfAnUnusedCopyIsNotRaised` in `cmd/kedge`.
