# A landing from a fork, and an export, dropped LFS objects whose pointers were unusual

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of import, export and the commands](../../reviews/checked-admin.md).
- **Showed:** A pointer with a blank first line, an old version or `size 05000` landed though only the fork had its object. An export
  exited with 0 without the object of a pointer that began with an extension, or was padded past 1,024 bytes, which a checkout follows.
- **Cause:** Landing, `verify` and export each had a parser of their own, and none looked at long blobs.
- **Fix:** One parser, `git.ParseLFSPointer`, whose forms were compared with git-lfs 3.3. Landings and exports look at the start of every blob.
  An import and `verify` look for no padded pointer, as `git lfs push` does not: they send, or count, the stored objects themselves.
- **Test:** `TestLFSPointersAreThoseThatACheckoutFollows` in `internal/git`; `TestALandingFromAForkKnowsEveryFormOfPointer` in
  `internal/server/lfs`; `TestExportHasTheObjectOfEveryFormOfPointer` in `internal/admin`.
- **Cost:** An export reads all its objects once more, on one core.
