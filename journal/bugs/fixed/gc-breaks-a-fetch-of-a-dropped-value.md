# A collection broke an administrator's fetch of a value that a mirror had dropped

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A fetch of 100 MB through a server with a cache of 32 MiB broke off with "no such object", when `gc` replaced the withheld pack.
- **Cause:** A long answer's list of the files that it reads left that pack out.
- **Fix:** The list has it.
- **Test:** `TestAnswerKeepsTheWithheldPack` in `maintain`.
