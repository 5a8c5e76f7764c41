# On a small cache, gc may read a large repository many times over

2027-01-09. **Open.** Class: broken promise.

- **Found by:** [Measurements at 1.5 and 6.2 GB](../../measurements/small-cache.md), on a cold server with a cache of a fifteenth, and an independent check of them.
- **Showed:** On build 55783604, `gc` read 628 MB of the smaller. It had read 7,284 MB of the larger when it was stopped for want of disk.
- **Cause:** Some steps [had no loan of disk](../fixed/steps-of-upkeep-without-a-loan.md), which is fixed. One of those had read 2,960 MB of that.
  But a loan is at most 2 GiB, and all together at most a quarter of the disk's free space. A step that goes to and fro in more than that reads the same blocks again.
- **Shown:** Where the loan takes the whole repository, `gc` read it under five times over, in tests of 5 to 86 MB. With a loan of a third of 21 MB, it read it 40 to 69 times over.
- **Unproven:** That reading is in proportion beyond 2 GiB. Neither large size was run after the fix.
  The graph, the first merge and marking took about 3,584 MB at 6.2 GB, which is already 5.7 times the smaller's whole `gc`. The graph and marking had loans then, so the fix may leave most of that.
- **Left:** To run both sizes again, counting by step, and to have each step that is out of proportion read in the order of storage.
- **Test:** `TestGCReadsInProportionToARepositoryThatOutgrowsItsLoan` in `maintain` is expected to fail. It shrinks the loan but not the bound on a merge, so it stands for a disk with little free space. It does not predict the figure at 6 GB.
