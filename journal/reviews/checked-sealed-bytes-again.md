# An independent check of the checksums of temporary files, and of what earlier checks suspected

2027-01-05. It had written none of that code. Nobody else has read its own fixes.

**[The fix to temporary files](../bugs/fixed/crc-of-a-clients-records.md) holds** for all that is read through their checksums. Its test fails with it taken out, and it changed no other test.
Two users went round them, by the mapping: [a restore](../bugs/fixed/restore-reads-another-table.md), and [the filling of the cache](../bugs/fixed/cache-keeps-passing-damage.md). Both are fixed.

| suspicion | verdict |
|---|---|
| The cache's CRC against a client's records | [Shown and fixed](../bugs/fixed/cache-crc-of-a-clients-records.md), with remembered answers. With real processes, a cache passed from the earlier build to this one and back. Clones were right, and no damage was reported. |
| The commit graph's record | [Shown and fixed.](../bugs/fixed/shorter-record-of-another-layer.md) |
| Two connections that break in a row | [Shown and fixed.](../bugs/fixed/few-closed-connections-end-the-check.md) One announced close did the same. |
| Checksums in no budget | [Small for an honest repository, and counted now.](../bugs/fixed/checksums-in-no-budget.md) |
| A race for the cache's last room | [Shown and fixed.](../bugs/fixed/full-cache-pauses-the-copy.md) |
| A push drops a kept record's good copy | [Shown and fixed.](../bugs/fixed/push-drops-a-good-record.md) |

**Suspected, and not staged:** a push or a restore reads its own new pack by its mapping, to tell whether an update is forced. Another pack's rows would pass there, if they were gone again when that file is checked. That was [later shown and fixed](../bugs/fixed/push-reads-another-packs-index.md).

**Changed tests:** two in `blocks` give `Fill` a reader in place of bytes, and one in `cache` follows a field's new name. All are as strict.
