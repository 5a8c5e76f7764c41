# A merge followed a rename that Git does not see

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `mf.py`: seed 2, case 2658.
- **Showed:** One side moved a file to a name with the attribute `binary`, and changed its line endings. The other changed the file. Kedge merged them, and Git reports a conflict.
- **Cause:** CRLF counts as LF in the likeness of two texts. Git asks the attribute `diff` what is a text, and the merge went by the content alone.
- **Fix:** The merge asks it too.
- **Test:** `TestConflictsNameTheirPaths` in `git/merge`.
