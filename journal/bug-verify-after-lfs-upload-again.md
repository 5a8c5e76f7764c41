# `verify` goes on failing after a lost LFS object has been uploaded again

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Showed:** A repository has pointers whose objects were never here. If an object was merely uploaded twice, `verify` said that one
  was lost. If one really was lost and then uploaded again, `verify` still fails.
- **Cause:** The log counts uploads and does not name them. A second upload takes the first one's key, but was counted.
- **Fix:** An upload that makes no key is not counted. The other case stays open. To lose X and upload it again, with Y never uploaded,
  leaves the same log and bucket as to lose Y and then upload X, which is a real loss. So `verify` cannot tell until the log names
  every object, which needs a new kind of file. It errs towards the alarm. `kedge repair` from a copy that has the first key ends it.
- **Test:** `TestObjectThatIsUploadedTwiceIsNotTakenForALostOne` in `internal/server/lfs`, and, expected to fail,
  `TestVerifyPassesOnceALostLFSObjectIsUploadedAgain` in `internal/repo/maintain`.
- **Cost:** The log gains a flag in the entry that finishes an upload.
