# `verify` goes on failing after a lost LFS object has been uploaded again

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Showed:** A repository has pointers whose objects were never here. If an object was merely uploaded twice, `verify` said that one
  was lost. If one really was lost and then uploaded again, `verify` still failed. It also passed a real loss if a key that the log had not counted made up the number.
- **Cause:** The log counted uploads and did not name them. To lose X and upload it again, with Y never uploaded, left the same log and
  bucket as to lose Y and then upload X, which is a real loss. A second upload takes the first one's key, but was counted.
- **Fix:** An upload that makes no key is not counted. `verify` fails only for a pointer to a lost key that is still not served, and has three ways to name those keys.
  Each upload leaves an empty note under another prefix, which names any number. For objects with no note, the state has a tally of the uploads' hashes, of a fixed size, which names up to 32.
  Beyond that, `verify` looks for a run of stored objects that leaves 32 when it is taken out of the tally. One `git lfs push --all` makes such a run, and so does a fork that copies what it borrowed.
  **Still open:** more than 32 objects are lost, they have no notes or those are lost too, and they come back amid other uploads. `verify` then errs towards the alarm. The bucket no longer has their names, and no state of a fixed size can.
  For an earlier build's uploads no fix is possible, since the two histories under *Cause* leave the same bucket.
  **Tried for new uploads, and not kept:** the state named every upload by its 60 bits, and a fork took over its ancestors' names. The test that is expected to fail passed, as did the others of LFS and `verify`.
  But the state then has no bound, against `memory`. After a million uploads each checkpoint, and the entry of each fork, had 9 MB. With 8 million names a fork was refused, since its entry was over 64 MiB.
  That is worse than a false alarm after two losses. To keep the names in files of their own would lift those limits, but collection, forks and repair would all have to learn a new kind of file.
  That has not been tried. The notes are such files already, so it would help only where they are lost and it is not.
  To log the loss when it is found does not help: by then it cannot be told from a pointer that never had an object, and so neither can a second upload from a first. `kedge repair` from a copy that has the first keys ends it.
- **Test:** `TestObjectThatIsUploadedTwiceIsNotTakenForALostOne` and `TestVerifyPassesOnceManyLostObjectsAreUploadedAgain` in `internal/server/lfs`. Those in `verifylfs_test.go` in
  `internal/repo/maintain`, of which `TestVerifyPassesAfterManyLFSObjectsWithNoNotesAreMendedAmidOtherUploads` is expected to fail.
- **Cost:** Each upload writes one more key, which is empty. The log's format is unchanged, and a bucket with no notes is read as before. `verify` lists the notes too.
  The entry that finishes an upload has a flag and 60 bits of the hash. A checkpoint has 300 bytes more if the repository has had an upload, and as many for each ancestor that had.
