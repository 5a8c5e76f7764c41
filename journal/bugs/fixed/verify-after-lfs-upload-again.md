# `verify` goes on failing after a lost LFS object has been uploaded again

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the fixes to upkeep and to a replica's memory](../../reviews/checked-upkeep.md).
- **Showed:** A repository has pointers whose objects were never here. If an object was merely uploaded twice, `verify` said that one
  was lost. If one really was lost and then uploaded again, `verify` still failed. It also passed a real loss if a *stray* made up the number. That is a key which the log has not counted,
  since 4,096 later uploads were unfinished or an older index was put back.
- **Cause:** The log counted uploads and did not name them. To lose X and upload it again, with Y never uploaded, left the same log and
  bucket as to lose Y and then upload X, which is a real loss. A second upload takes the first one's key, but was counted.
- **Fix:** [The log names each object](../../decisions/lfs-catalog.md), in format 5. The rest of this entry is the earlier work. Its proof stands:
  if objects are lost together with the table that names them, nothing can name them. But `verify` then fails for the table, and `repair` ends that.
- **First fix:** An upload that makes no key is not counted. `verify` fails only for a pointer to a lost key that is still not served, and has three ways to name those keys.
  - Each upload leaves an empty note under another prefix, which names any number. `kedge repo gc` writes the notes that a repository's objects lack, as an earlier build's do.
  - For objects with no note, the state has a tally of the uploads' hashes, of a fixed size, which names up to 32. Beside up to 15 strays it names up to 15. An independent check found that one stray had been enough to hide such a loss, or to keep the alarm on.
  - Beyond that, `verify` looks for a run of stored objects that leaves 32 when it is taken out of the tally. One `git lfs push --all` makes such a run, and so does a fork that copies what it borrowed.

  If none of them names the keys, `verify` still fails, but says that the repository *may* be damaged and that it cannot tell. An export that is imported under a new name ends that, and so does `kedge repair` from a copy that has the first keys.
- **It left open:** objects are lost that have no notes, or with their notes, and the tally cannot name them. They are over 32 and come back amid other uploads, or are over 15 beside a stray, or the bucket has uploads from before the tally. Then `verify` fails a sound repository.
  With over 15 strays it can instead pass one that has lost no more such objects than it has strays.
- **Tried, and not kept:**
  - *Every name in the state.* The false alarm ended, but the state had no bound, against `memory`. After a million uploads each checkpoint, and the entry of each fork, had 9 MB. With 8 million names a fork was refused.
  - *The names in files of their own,* which `gc` wrote and an entry linked. Forks held them, the sweep spared them, and `repair` put them back. With 40 objects and their notes lost, a fork of a purged parent then got both verdicts right.
    But with that file lost too, `verify` went on failing after all 40 were back. And to lose that file alone made it fail a repository that had lost no object, which no push could mend: the same alarm after one loss, where it takes 33 now.
    Nor could a server of the present build read the log any more: every push and `verify` there failed with "written by a newer Kedge".
- **Why no fix reaches the rest:** let a pointer to each of 2n objects be pushed, let a set A of n of them be uploaded, and let those be lost with every key that names them and that clients can do without. Then let a set B of n be uploaded.
  The repository is sound only if B is A. There are about 4ⁿ such sets, so unless what is left grows by nearly 2 bits for each upload, two of them, A and A′, leave the same bytes. With B = A, one history is sound and the other is not, and `verify` sees no difference.
  Nor can an upload or upkeep that comes after the loss, since they see the same bytes. Strays are the same case: the stored keys, less any n that the state cannot tell from A, might all be strays.
  So the names must be in what every server needs, which was the first attempt, or in keys that can be lost, as the notes and the second attempt's files are. Uploads that were never named leave nothing to go by in either.
- **Test:** `TestVerifyPassesOnceManyLostObjectsAreUploadedAgain` in `internal/server/lfs`. Those in `verifylfs_test.go` in
  `internal/repo/maintain`, such as `TestVerifyPassesAfterManyLFSObjectsAreMendedAmidOtherUploads` and `TestStrayLFSObjectsNeitherHideNorProlongALoss`.
- **The first fix's cost:** Each upload writes one more key, which is empty. The log's format is unchanged, and a bucket with no notes is read as before. `verify` lists the notes too.
  A requested `gc` lists the objects and the notes once more, and makes two requests for each note that is lacking.
  The entry that finishes an upload has a flag and 60 bits of the hash. A checkpoint has 300 bytes more if the repository has had an upload, and as many for each ancestor that had.
