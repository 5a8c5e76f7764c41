# Among over a million unfolded packs, acknowledged commits were not found

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `million-unfolded-packs.py`.
- **Showed:** The store refused writes of packs, so no fold ended. After 1,048,576 small pushes a server listed their branches, and said "not our ref" of their commits. A new server said the same.
- **Cause:** A key of the index over small packs has 20 bits for its pack's number, and nothing kept that from carrying into the hash.
- **Fix:** A group takes at most as many packs as its keys can number, and a longer list has several groups. So a log that is already that long reads rightly, which a refusal alone would not give.
  [Memory bounds the list](failing-folds-fill-memory.md).
- **Other packed fields:** A key's row is bounded by `maxGroupedRows`, the hint of a base by a test of its offset, an extent and a name's length by saturation, and a pack's length by `MaxPackBytes`. The sort keys of the search for deltas can only change an order.
- **Test:** `TestSetFindsObjectsAmongOverAMillionPacks`.
- **Cost:** A lookup visits one more group for each million packs.
