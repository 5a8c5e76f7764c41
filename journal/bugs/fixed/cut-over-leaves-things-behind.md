# A cut-over left LFS objects and waiting landings behind, or replaced the mirror and failed

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the fixes to the mirror.
- **Showed:** It called objects lacking that a folder kept in `lfs.storage`, or that a second pointer named with a wrong size. Between Kedges such a pointer stopped every pass, which it had not before those fixes. Waiting landings vanished, with status 0. A `--finish` without the follower's patterns exited with 1, but had ended the follower.
- **Cause:** Git LFS read the folder, and the size came from the last pointer read. Nothing asked about landings. A cut-over took the refs over as any pass does.
- **Fix:** A folder's objects are read directly, and a size is the file's. `--finish` refuses while a landing waits at the source, or if the running mirror has other arguments. Reported checks still stay behind, and the manual now says so.
- **Test:** `TestMirrorFindsLFSObjectsWhereACheckoutDoes`, `TestFinishWaitsForTheSourcesLandings` and `TestFinishWithOtherPatternsLeavesTheMirrorAsItWas` in `internal/admin`.
