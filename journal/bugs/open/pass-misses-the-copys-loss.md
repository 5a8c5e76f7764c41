# A pass succeeds though the copy has lost a file

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent reading of the manual, which admitted it.
- **Showed:** A pack was deleted from a copy in a folder. The next `kedge bucket copy`, with the same work folder, exited with 0, and said that the copy had every change. `verify` of the copy failed.
- **Cause:** A pass relies on what its work folder remembers of an unchanged repository. In a test, one with a new folder put the pack back. [An earlier fix](../fixed/loss-raises-no-alarm.md) covers only a file that is damaged in the copy.
- **Left:** Nothing was tried. It takes a copy whose store loses a confirmed write.
- **Test:** `TestPassNoticesAPackThatTheCopyHasLost` in `bucketcopy` is expected to fail.
