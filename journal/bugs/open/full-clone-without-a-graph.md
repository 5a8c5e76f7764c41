# Long reads of a huge history crawl until upkeep has settled

2027-01-08. **Partly fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** On 30 GB whose first `gc` had been interrupted, a cold server's full clone sent only keep-alives for over two minutes, even with a cache of 16 GiB. With 2 GiB, one in twenty fetches that deepened a clone, or were thousands of commits behind, took over 30 s.
- **Cause:** The clone was comparing trees, so the commit graph lacked those commits. A merge drops the layers from its inputs on. They were made again only when no merge was due, never beyond a running one, and not for the last packs of a fast import.
  The fetches read every pack's index, and trees from all over the history, which together did not fit in the cache.
- **Fix:** A large repository's graph is completed before a `gc`, and before the merges that follow its last push. A long read on any server has missing derived files made, in an idle repository too. Commits with no layer are compared in the order of storage, so each pack is read about once.
  Where the primary's cache takes half of the packs that are not large blobs, the graph also keeps up with an import. Layers are made beyond running merges, and each merge at once translates the layers that it drops, with no tree read.
  [At 1.5 and 6.2 GB](../../measurements/small-cache.md), on a cache of a fifteenth, every clone, far fetch, deepening and `gc` ended.
  [A cold server also takes bases from the snapshot pack, and leaves the graph its room](../../decisions/cold-long-reads.md).
- **Tried, and undone:** Translating the layers on such a small cache too. At 6.2 GB that read 8.7 GB.
- **Left:** A clone with no graph ends, but begins late: after 137 s and 1.9 GB, at 6.2 GB. A pack begins with its number of objects, so every tree must first be compared. To send whole packs instead would give out objects that no ref reaches.
  With 4.9 million objects, 2.9 GB and a cache of 200 MiB, on four overloaded cores, it began after 430 s and 1.8 GB of its own reading, and ended. Its client was never without a byte for over 2.3 s.
  [Each pack now has its own graph](../../decisions/graphs-in-packs.md), which no merge or collection drops. So only large pushes, hurried folds and the packs of older formats lack one, until they are copied.
  What a `gc` reads on a small cache is [an entry of its own](gc-outgrows-its-loan.md).
- **Test:** `TestCloneWithNoGraphRebuildsEachTreeAboutOnce`, `TestALargeRepositoryGetsItsGraphsBeforeAnyMerge`, `TestEveryRepackLeavesGraphsThatSpareACloneAllTrees` and `TestACloneOnAnyServerHasAMissingGraphMade` in `maintain`; `TestAMergeTakesItsGraphFromItsInputsAndReadsNothing` in `graph`.
  `TestCloneWithNoGraphBeginsBeforeItHasReadEveryTree` is expected to fail.
