# For minutes after a large import, each sparse checkout read every tree

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** A run on separate machines, with 6,000 pushes and 75 sparse checkouts a second, a minute after a million files were imported.
- **Showed:** 6,422 of 6,750 checkouts timed out. Each took about 1.6 s of a processor, and sent nothing until it had read all trees.
- **Cause:** There was no snapshot pack yet. The primary was still compressing its gigabyte of blobs, in turns with those checkouts. Since [a sparse clone gets every tree](sparse-clone-commits-deletions.md), it depends on that file as a blobless one does.
  A tree whose snapshot pack is too large for the cache stayed so for good.
- **Fix:** From level 10, [the trees are published first](../../decisions/trees-first.md), and stay if the blobs find no room.
- **Cost:** One more file for each large import, with only its trees. That entry has the figures.
- **Test:** `TestTheTreesOfALargeImportComeFirstFromLevel10` and `TestTheTreesStayWhileTheBlobsFindNoRoom` in `maintain`. `TestAShallowCloneReadsNoTreeOfOtherFolders` and `TestABloblessSnapshotPackChangesNoAnswer` in `upload`.
