# A mirror of `'*'` took a repository back from the mirror that had replaced it

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the mirror.
- **Showed:** An acknowledged deletion was undone, and agents' pushes were refused.
- **Cause:** Only a process's memory said that it had been replaced, and `'*'` began afresh in each pass.
- **Fix:** The log keeps replaced mirrors. `'*'` also never displaces a mirror of another URL, or one that leaves more to Kedge.
- **Test:** `TestEndedMirrorStaysEnded`, `TestMirrorOfManyLeavesARepositoryToItsOwnMirror` in `internal/admin`.
- **Cost:** To go back to earlier patterns needs `--force`.
