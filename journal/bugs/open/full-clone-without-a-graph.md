# Long reads of a huge history crawl until upkeep has settled

2027-01-08. **Open.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** On 30 GB whose first `gc` had been interrupted, a cold server's full clone sent only keep-alives for over two minutes, even with a cache of 16 GiB. With 2 GiB, one in twenty fetches that deepened a clone, or were thousands of commits behind, took over 30 s.
- **Cause:** The clone was comparing trees, so the commit graph lacked those commits. A merge drops the layers from its inputs on, and they are made again only when no merge is due. The fetches read every pack's index, and trees from all over the history, which together did not fit in the cache.
- **Left:** Layers should come before further merges. Whether a finished `gc` is enough was not tried with this build. [An earlier one](../../measurements/fleet.md) sent 30 GB that was not yet merged at 200 MB a second, so this may be a regression.
- **Test:** None.
