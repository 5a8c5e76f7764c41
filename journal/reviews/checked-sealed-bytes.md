# An independent check of the fixes for sealed bytes, and of four others

2027-01-05. It had written none of them. [Another check](checked-sealed-bytes-again.md) has since read its own fix.

**Found and fixed:** [a client's own CRCs defeated those of the temporary files](../bugs/fixed/crc-of-a-clients-records.md).

**Held, with real processes:**

- A cache of 23 MB passed from the build before [the new polynomial](../bugs/fixed/crc-of-sealed-bytes.md) to the new one, back, and forth again. Full, shallow and partial clones were right, and no damage was reported.
- [A block of a snapshot pack was replaced, with its sum,](../bugs/fixed/part-of-another-derived-file.md) under a running server. The earlier build sent a shallow clone a bad pack. The new one repaired the file, and the clone was right.

**Only read, and nothing found:** records, ref tables, indexes and derived files use CRC-32C, and the cache does not. A remembered listing has a CRC of its text within it, which is not of those bytes.
The new checks read only pinned blocks, of a file that the snapshot holds, and survive a fault.
Also [the shared label](../bugs/fixed/shared-label-hides-a-refusal.md), [the longer wait](../bugs/fixed/wait-before-an-outage-is-noticed.md), which stays within 20 s, and [the newcomer on a slow store](checked-newcomer.md).

**Suspected, and since staged:**

- The cache still uses a CRC, and a pack may hold a client's sealed records uncompressed. An aligned page of others would pass it. The entry's own CRC or the client's Git then refuses the bytes, but a repair would find nothing to mend. [Fixed.](../bugs/fixed/cache-crc-of-a-clients-records.md)
- In the commit graph, a record's length and sum are not compared with memory. Another layer's record that is the start of the right one could pass, if it ends at a multiple of 1 KiB. [Fixed.](../bugs/fixed/shorter-record-of-another-layer.md)
- [If two new connections break in a row,](../bugs/fixed/check-of-a-connection-misreads-the-store.md) each just after its check, one request goes unchecked, even to a store that keeps its connections. [Fixed.](../bugs/fixed/few-closed-connections-end-the-check.md)

| changed test | verdict |
|---|---|
| Those of `checked` and `paths` | As strict. They only pass one more `nil`. |
| `TestMergeLosesNothingToRowsOfAnotherPack` | As strict. Its body has moved to a function, with the same damage and checks. |
| `TestPartOfAnotherPacksIndexHidesNoObject` | As strict, with one more case. |
| `TestNewcomerCommitsForItselfOnceACrowdHasGone` | As strict, with one more case. The old ones have a delay of zero. |

No other test was changed.
