# `kedge repair` said that a file was missing which it had just put back

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestRepairGivesAnUnpinnedForkItsLFSObjects` failed once in many hundred runs: the repair ended with "the file ….refs is missing from the bucket". A staged delay gives the same error every time.
- **Cause:** The replica follows the log in the background. An attempt that looked for the file just before it was put back could fail just after. Repair took a second report of one file as final.
- **Fix:** It tries each file up to three times.
- **Test:** `TestRepairOutlastsALateReportOfWhatItHasPutBack` in `maintain`.
