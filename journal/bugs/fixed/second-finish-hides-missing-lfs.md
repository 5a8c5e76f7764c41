# A second `--finish` succeeded without the LFS objects that the first had named

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** The first exited with 3. The object was put on the source, and the second exited with 0 and copied nothing.
- **Cause:** A finished mirror was reported as a success without a look at either side.
- **Fix:** It compares them again, copies objects that have come since, and fails for a ref of the source that Kedge never had.
- **Test:** `TestMirrorOwesAnLFSObjectWithoutItsWorkFolderAndAfterItsEnd`, `TestEachRefHasOneOwnerUntilTheMirrorIsFinished` in `internal/admin`.
- **Cost:** A repeated `--finish` downloads the source again, and fails if that is gone.
