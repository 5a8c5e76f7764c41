# `verify` called a repository sound that had lost an LFS object

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** An acknowledged object that the default branch pointed to was deleted from the bucket. `verify` exited 0.
- **Cause:** It checked the objects that it could list. The log did not say how many there should be.
- **Fix:** The log counts finished uploads, and a fork inherits the counts. If the bucket has fewer, `verify` names the pointers that have
  no object, and fails. Pointers alone prove nothing, since their objects may be kept elsewhere.
- **Test:** `TestVerifyFindsALostLFSObject` in `internal/repo/maintain`.
- **Cost:** The log gains a count in the facts and in each ancestor. One more listing. One false alarm
  [remains](verify-after-lfs-upload-again.md).
