# `verify` goes on failing after a lost LFS object has been uploaded again

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Showed:** A repository has pointers whose objects were never here. If an object was merely uploaded twice, `verify` said that one
  was lost. If one really was lost and then uploaded again, `verify` still failed.
- **Cause:** The log counted uploads and did not name them. To lose X and upload it again, with Y never uploaded, left the same log and
  bucket as to lose Y and then upload X, which is a real loss. A second upload takes the first one's key, but was counted.
- **Fix:** An upload that makes no key is not counted. The state also keeps a tally of the uploads' hashes, of a fixed size. With the stored
  objects taken out, it names up to 32 lost keys, and `verify` fails only for a pointer to one of those that is still not served.
  **Still open:** once a repository has lost more than 32, the tally names none, and `verify` errs towards the alarm, as before. No state of a
  fixed size can name any number, so the rest needs a new kind of file. `kedge repair` from a copy that has the first keys ends it.
- **Test:** `TestObjectThatIsUploadedTwiceIsNotTakenForALostOne` in `internal/server/lfs`. `TestVerifyPassesOnceALostLFSObjectIsUploadedAgain` in
  `internal/repo/maintain`, whose case of 33 objects is expected to fail.
- **Cost:** The entry that finishes an upload gains a flag and 60 bits of the hash. A checkpoint gains 300 bytes if the repository has had an upload, and as many for each ancestor that had.
