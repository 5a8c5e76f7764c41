# A mirror left LFS objects that a checkout finds

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** From a clone made with `--shared`, `--finish` said that the source lacked them. From a URL, one old pointer with a wrong size failed every pass.
- **Cause:** Alternates were not looked in. Git LFS was given only one of an object's sizes.
- **Fix:** Mirrors and imports look in alternates. When a host objects to a size, those of the other pointers are tried.
- **Test:** `TestMirrorAndImportFindLFSObjectsThroughAlternates` and `TestMirrorOfAURLTriesEachSizeOfAnLFSObject` in `internal/admin`.
