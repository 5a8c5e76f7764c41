# A depth-1 clone broke off if its snapshot pack was evicted and lost

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** The journal admitted it.
- **Showed:** With 2,048 files, and a snapshot pack that no block of outlasts the first byte, the answer ended as damaged.
- **Cause:** An answer [holds the blocks](../../decisions/snapshot-layers.md#limits) that have its ids, so that the packs can make up for any entry. If the cache had no room for that, it went on all the same.
- **Fix:** It then copies those ids to memory before it sends anything. It needs no row.
- **Test:** The second case of `TestTheLossOfASnapshotPackWhileItIsSentChangesNoAnswer` in `upload` fails without the fix. It was not staged on the real programs.
- **Cost:** On such a cache, each clone reserves 20 bytes for each object that it is sent, or 32 with SHA-256.
