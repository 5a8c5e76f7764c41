# A `gc` that finds no disk says only "try again shortly"

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/third-session-checked.md).
- **Showed:** On a server that could write no file of over 200 kB, `gc` gave no reason. Only the server's log had it.
- **Cause:** Kedge's own limits on disk had explanations, and the file system's had none.
- **Fix:** Any request that fails so says that the disk has no room for temporary files, and which flags place those.
- **Test:** `TestFullDiskIsExplainedWithoutItsPath` in `replica` failed without the fix.
