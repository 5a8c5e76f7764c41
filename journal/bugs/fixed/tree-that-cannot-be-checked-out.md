# A writer can push a tree that no client can check out

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Known from an earlier round, and listed by the independent check at the start of this one.
- **Showed:** Forty small trees, each of which names the one before twice, hold 2^40 files. They are accepted, as stock Git accepts them. Clones succeed, and so do checkouts of other branches. The server's own walks are bounded.
- **Cause:** A pack's index bounds the depth and length of the paths under each tree, and not their number.
- **Tried first, and not kept:** a count of each new tree's entries that reads every distinct folder under it once. It finds the 2^40 files after 41 reads. But a push
  of one file to a tree of 100,000 folders, which is checked in 1 ms, then reads them all, in 420 ms with the packs in memory. That is paid at every push to the largest
  repositories, and a cold server would fetch all those folders first. Counting only within the push is passed by sending a level at a time, as the test does.
  It needs a count in each row of the index, and so a new format of packs. What a row has now does not bound the count: four levels of 1,000 entries are 10^12 files, and honest trees are deeper and wider. Nor would a count be enough, since one folder can name a file of 2 GiB a million times.
- **Fix:** The check `largeTree`. Each tree's row has its exact weight: one for each path, and for a large file one for each 64 KiB. Over 10 million is refused.
  - A tree that comes as a delta weighs what its base does, plus what it adds, less what it removes. An upper bound, as for depth, would not do: a root's changed folder is
    most of the root, so the bound would grow with each push. Nor would a rounded weight, which cannot be subtracted.
  - The weight takes three of the four bytes that held the depth and the path length, and the fourth bounds both of those. Rows of 46 bytes would have been simpler, and a tenth larger.
    The cost is that a tree over 254 deep is read to be checked.
  - Packs of format 4 are read as they are. Their trees are weighed by reading, once on each server while its cache lasts. That is the 420 ms above, for the first push after the upgrade.
    Counting an old tree as some fixed weight would have read nothing, but let a writer name a large one millions of times.
  - `largePathname` also refuses a name of over 255 bytes and a path of 4,096, unless a parent of the commit has it. Checking each tree alone was simpler, but a stored long name
    in the root would then have stopped every push. Commits are compared with their parents only if the pack has such a name or path.
- **Test:** `TestTreeThatNoClientCanCheckOutIsRefused`, `TestWeightsStayExactThroughDeltas` and `TestTreesOfFormat4AreWeighedByReading` in `git/ingest`;
  `TestEveryDoorRefusesATreeThatNobodyCanCheckOut` and `TestEveryDoorRefusesANewPathThatIsTooLong` in `server/api`.
