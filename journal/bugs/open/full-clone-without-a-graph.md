# Long reads of a huge history crawl until upkeep has settled

2027-01-08. **Partly fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** On 30 GB whose first `gc` had been interrupted, a cold server's full clone sent only keep-alives for over two minutes, even with a cache of 16 GiB. With 2 GiB, one in twenty fetches that deepened a clone, or were thousands of commits behind, took over 30 s.
- **Cause:** The clone was comparing trees, so the commit graph lacked those commits. A merge drops the layers from its inputs on, and they were made again only when no merge is due. The fetches read every pack's index, and trees from all over the history, which together did not fit in the cache.
- **Fix:** A large repository's graph is completed before a `gc`, and before the merges that follow its last push. A long read on any server has missing derived files made, in an idle repository too. Commits with no layer are compared in the order of storage, so each pack is read about once. And [`gc` ends on a small cache](../fixed/upkeep-never-ends-on-a-small-cache.md).

  | a full clone of 1.56 GB on a cold server with a cache of 100 MiB, one run each | first byte, s | whole, s | MB read, upkeep's included |
  |---|--:|--:|--:|
  | the loading server was killed before upkeep had settled | 17.6 | 21.2 | 2,197 |
  | after a `gc` | 0.4 | 5.8 | 1,548 |

- **Left:** The clone ends, but it still begins late: in another run, 733 MB had been read when its first megabyte had come, where the release before read 762. A pack begins with its number of objects, so every tree must first be compared. To send whole packs instead would give out objects that no ref reaches. Only a graph that keeps up with an import would help, and that would have to hold back pushes.
  Far fetches were not measured again, and nothing larger than 1.56 GB was run.
- **Test:** `TestCloneWithNoGraphRebuildsEachTreeAboutOnce`, `TestGraphIsMadeBeforeTheMergesOfALargeRepository` and `TestACloneOnAnyServerHasAMissingGraphMade` in `maintain`. `TestCloneWithNoGraphBeginsBeforeItHasReadEveryTree` is expected to fail.
- **Cost:** A large import's graph is made twice.
