# A push was acknowledged on top of a file that a restore of the bucket had removed

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Known from an earlier round.
- **Showed:** The bucket was put back between a push's files and its swap. The backup had the same index, so the swap succeeded. The log then named a file
  that was gone, nothing could be read, and later pushes were acknowledged. The drill `restored-in-mid-push` failed, and had been taken out of the default set.
- **Cause:** A swap proves only that the index is unchanged. It says nothing of the files that were written since that version.
- **Fix:** [Only what has been seen is linked](../../../docs/design.md#committing): records, pages, packs, checkpoints, derived files, a restore's tables, a fork's holds, webhooks' markers and LFS objects.
  The drill is unchanged, and runs in CI. The simulated operator now puts the backup back exactly: it deletes what is newer, and brings back nothing that was swept.

  [One write](../../decisions/one-write.md) was not safe. The version that carries a record is whole, but the next one dropped the bytes, and a backup of the first need not have the record.
  Now the bytes stay until the record has been seen after a version that was written after it. That is the same rule, so carrying stays: without it every push would wait for three writes.

  Two faults came to light on the way. A swap that links nothing gave the last position a new date, so garbage was freed a window late if its server then died; the index now keeps the old date.
  And a replica that had seen an index go back ignored its committer's word that a carried record was durable, so that push ended as unknown.

  Markers are still dropped at 30 s. Safety does not rest on that, since [an entry says what it was meant for](../../decisions/late-entries.md): with an hour in its place, 600 schedules with operators passed.
  A change whose outcome was unknown may land until then, and a longer time would only surprise more clients.

  **No fix is possible** where the store itself forgets a confirmed write, or removes a file unasked:
  - *A push, LFS object or revocation that landed between a backup and its restore.* After an exact restore the bucket is, byte for byte, one in which it never happened, and every disk may be gone.
    If its answer is still on its way, the client cannot be told otherwise: the restore may come just after the server's last look.
  - *A deletion that is on its way during the restore.* It was right when it was sent, a store offers no way to call it back, and it lands on a file that the older index names.
    This is the one thing that the simulated operator still prevents.
  - *A file that someone removes just after a look,* as a restore that goes key by key can. Any number of looks has a last one. Such a file is found when it is next read, and is [a loss](../../decisions/lost-files.md).
- **Tests at the time:** `TestNoRollbackOfTheBucketLeavesALogThatCannotBeRead` in `propose` knows no mechanism.
  `TestBucketThatIsPutBackAtAnyCallLeavesTheLogReadable` and `TestEntryWhosePackIsGoneIsStaleAndSparesItsNeighbours` in `commit`;
  `TestBucketIsPutBackAtEveryWrite`, `TestRepairPutsBackAKeptRecordFromTheIndex` and `TestFilesThatKeepVanishingBeforeTheyAreLinkedAreUploadedAgain` in `maintain`; `TestUploadWhoseObjectIsRemovedBeforeItsEndIsNotAcknowledged` in `lfs`;
  `TestHookWhoseMarkerIsRemovedBeforeItIsLoggedGetsAnother` in `api`; the drill.
- **Test:** `TestBucketIsPutBackAtEveryWrite`, `TestPackThatTheStoreDropsHoldsTheRepository`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** An entry of a quiet repository, and any with a file of its own, takes three writes and a read where it took two writes: 100 ms for 60, at 30 ms a write. A busy committer reads between its swaps, and makes 25 a second for 32.
  In `TestFleet` the median loop is 117 ms for 95, of which about 10 are [the receiver's own read](copied-bucket-joins.md). Its p99 is 250 for 160, and a quarter more bytes are read from the bucket.
  To hold those bytes down, the largest of several waiting pushes is not carried, and the index's tail is shorter. The index has three new fields, and an entry one.
  A repository's first swap leaves an index at position 0 if its server then dies.
