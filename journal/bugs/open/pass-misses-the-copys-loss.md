# A pass succeeds though the copy has lost a file

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent reading of the manual, which admitted it.
- **Showed:** A pack was deleted from a copy in a folder. The next `kedge bucket copy` exited with 0, and said that the copy had every change. `verify` of the copy failed.
- **Cause:** Not traced. [An earlier fix](../fixed/loss-raises-no-alarm.md) covers only a file that is damaged in the copy.
- **Left:** Nothing was tried. It takes a copy whose store loses a confirmed write.
- **Test:** None yet.
