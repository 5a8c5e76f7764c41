# `kedge repair` stopped at damage that it had just mended

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [a late report of a missing file](repair-fails-on-a-late-report.md).
- **Showed:** With 12 damaged records and a good copy, 6 of 10 repairs put a file back, and then failed because its "bytes do not match their checksum". The other files stayed damaged until the command was run again.
- **Cause:** The replica read the damaged bytes just before the file was put back, and looked into them just after. It found no loss, and so passed on the bare mismatch, which repair took as final.
- **Fix:** Repair reads the log again after such a mismatch, up to three times for each file that it puts back.
- **Test:** `TestRepairOutlastsALateReportOfDamageThatItHasMended` in `maintain`.
