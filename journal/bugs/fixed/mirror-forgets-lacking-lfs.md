# A mirror that lost its work folder forgot the LFS objects that it owed

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** An object reached the source after its ref. Later passes and `--finish` exited with 0 without it.
- **Cause:** The only note of it was a file in the cache.
- **Fix:** There is no note. Each process, and each `--finish`, compares every pointer of the history with the target.
- **Test:** `TestMirrorOwesAnLFSObjectWithoutItsWorkFolderAndAfterItsEnd`, `TestMirrorOfARandomHistoryEndsEqual` in `internal/admin`.
- **Cost:** The first pass of a process reads the start of every blob in the cache, and walks the history if there are pointers.
