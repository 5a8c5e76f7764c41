# A depth-1 clone breaks off if its snapshot pack is evicted and lost

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The journal admitted it.
- **Showed:** It was reasoned, and never staged. The cache evicts the pack's rows in mid-answer, and the bucket has lost the file. A second clone works.
- **Cause:** [An answer that has lost its rows](../../decisions/snapshot-layers.md#limits) cannot go on from the packs.
- **Left:** Not reached.
- **Test:** None yet. It needs a snapshot pack whose rows alone outgrow the cache.
