# A pass succeeds though the copy has lost a file

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent reading of the manual, which admitted it.
- **Showed:** A pack was deleted from a copy in a folder. The next `kedge bucket copy`, with the same work folder, exited with 0, and said that the copy had every change. `verify` of the copy failed.
- **Cause:** A pass relies on what its work folder remembers of an unchanged repository. In a test, one with a new folder put the pack back. [An earlier fix](loss-raises-no-alarm.md) covers only a file that is damaged in the copy.
- **Fix:** The audit [asks the copy's logs](../../decisions/proof-of-a-copy.md) about each key that only the source has. The pass fails, and says how to repair the copy.
- **Test:** `TestPassNoticesEachFileThatTheCopyHasLost` in `bucketcopy`.
