# A mirror left LFS objects that a checkout finds

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** From a clone made with `--shared`, `--finish` said that the source lacked them. From a URL, one old pointer with a wrong size failed every pass.
- **Cause:** Alternates were not looked in. Git LFS was given only one of an object's sizes.
- **Fix:** Mirrors look in alternates. Imports [do not](import-publishes-lfs-of-an-alternate.md), and exit with status 3. When a host objects to a size, those of the other pointers are tried.
- **Test:** `TestOnlyAMirrorTakesLFSObjectsFromAlternates` and `TestMirrorOfAURLTriesEachSizeOfAnLFSObject` in `internal/admin`.
