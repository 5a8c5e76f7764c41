# Two restores in a row could leave the log without a record that the index had kept

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of linking only what has been seen](../../reviews/checked-linking.md).
- **Showed:** A restore removes a record just before the swap that keeps its bytes in the index. A second backup is taken. A server writes the record again, and makes
  no swap. Another sees the record, and lets the bytes go. If the second backup was put back between that look and its swap, the log named a record that was gone, and could not be read.
- **Cause:** [The rule](restored-in-mid-push.md) needs the write that is seen to be older than the version. But anyone may write a record whose bytes an index has, at any time:
  a committer that misses it, one that takes over with an old head, a repair, or its first writer, late. All those writes looked alike.
- **Fix:** Each write of a record that an index could hold ends in a random *mark*, outside its link. The look reads the mark, and the rule is applied to that write.
  A committer that finds a mark which it does not know must see it again, after a later version. So no server relies on what another has promised.

  The proof is short. A write lands once, and so does a version. If the write came first and is seen after the version, no restore between the two removed it. So every backup that has the version has the write.

  Two more ways in were found, and closed:
  - *A swap's twin had the same bytes.* The loser could land after a restore, and bring the version back without its files. That took only one restore. A twin now has a nonce of its own.
  - *A head that a replica passed on* could be from a history that a restore had undone. It has more swaps, so it passed for later than the files, and a second restore could bring it back. It is now read from the bucket first.

  The other fixes that were thought of do not hold. A swap that says "this record is missing" can be undone by a restore before its writer writes. To look after two versions fails with two writers and three restores.
  To stop carrying would cost every push two more writes, and the indexes that hold records now would still have to let go of them.

  So the log outlasts any two restores, and any number that go back to a state from which the bucket descends. [One kind of late write](write-that-lands-twice.md) is still open.
  **No fix is possible** for someone who switches to and fro between two histories, which takes three restores or more. They can let every write and look of a file reach one, and every call for the index the other.
  Each answer is then what a sound bucket would give.
- **Tests at the time:** `TestNoRollbackOfTheBucketLeavesALogThatCannotBeRead` in `propose` knows no mechanism.
  `TestLogOutlastsAnyNumberOfRestores` in `commit` runs two committers and repairs, with late and failed calls and up to 21 restores. It tries every swap on the worst backup. Without the fix it failed within 20 stories, in each of 20 runs.
  Also `TestKeptRecordThatIsWrittenAgainOutlastsASecondRestore`, `TestSwapThatLosesToItsTwinDoesNotBringItsVersionBack`, and the other staged tests in `restores_test.go`;
  `TestRepairGivesARecordAMarkOfItsOwn` in `maintain`; `TestMarkedRecordIsReadWithoutItsLink` in `wal`. `lab/model/restores.pml` has one kept record, two committers, two backups at a time and any number of restores. Spin visits its 5 million states, and finds four planted mistakes.
- **Test:** `TestMarkedRecordIsReadWithoutItsLink`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** A record of under 64 KiB is 33 bytes longer. No index changes, and the format is still 4: earlier builds read such records, and theirs are read. While one of them still runs, its writes have no marks, and the fault can show.
  A committer that takes over keeps the bytes of others' records for one swap more. `TestFleet` keeps its figures.
