# An independent check of the fixes to upkeep and to a replica's memory

2027-01-05.

- **Forks.** A fork that was purged and put back under a paused push lost that push, and an undelete of a fork that had been put back gave a
  repository with files missing. Both are [fixed](../bugs/fixed/restored-fork-swept.md), with no clock. If the deleted fork's ref table is swept
  too, its old name stays unreadable until `kedge repair`.
- **The new 503s** hit honest clients in two ways, both fixed: [pushes of 128 to 256 KiB](../bugs/fixed/full-disk-fills-peers.md) between two rounds, and
  [several owners' keys](../bugs/fixed/keys-fill-memory.md). Both were staged at a small scale, and not at 250 pushes a second.
- **`verify`** took an LFS object that was uploaded twice for a lost one: [partly fixed](../bugs/fixed/verify-after-lfs-upload-again.md).
- **By reading only.** The time budget gives 30 GB a week. `--bucket` commands take the bucket's retention. `kedge dev --retain` does not shorten
  an old folder's, and its help now says how to. Every name that we write is one that the sweep knows, but for the empty mark of an answer
  whose server died, which waits for its repository's next collection.

Changed tests:

- `TestPushesToAForkCostNoMoreRequestsAfterTheFirst` had been weakened. As `TestLaterPushesToAForkCostOnlyAReadOfItsPinAndItsMembership` it waits its minute
  again, and wants exactly the two reads that the fix costs.
- `TestCollectingAForkLeavesLivePacksShared` is as strict: the same bound for the sweep's collection, and one more for a requested one.
- `TestSweepTakesUnusedKeysAndNothingOfOthers` and `TestAbandonedMarkerIsDeletedAndNotAdopted` are as strict: only their markers' names changed.
- The tests of derived files only register their own kind.
