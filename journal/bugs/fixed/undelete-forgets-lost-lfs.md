# A second undelete hid the loss of an LFS object

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** The bucket lost a repository's only LFS object, and the repository was deleted and undeleted twice. `kedge verify` then called it sound, and `kedge repair` no longer looked where the object had been.
- **Cause:** An undelete leaves out earlier selves that have no LFS objects, and it asked only the bucket.
- **Fix:** One that has logged an upload is kept.
- **Test:** `TestUndeleteForgetsNoLostLFSObject` in `internal/repo/maintain`.
