# One large folder was read again for each of thousands of small ones

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** A commit that replaced 50,000 copies of a large folder with small ones made every clone take some twenty minutes.
- **Cause:** The allowance for reading trees again was looked at only between commits, and not by short fetches.
- **Fix:** Every comparison looks at it. Once it is spent, old versions are not read, and trees are marked in full.
- **Test:** `TestOneLargeFolderIsNotReadForEachSmallOne` in `git/upload`.
