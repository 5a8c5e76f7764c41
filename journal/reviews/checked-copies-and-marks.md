# An independent check of the copy that demand builds, and of seven other fixes

2027-01-05. It had written none of them.

**Found and fixed:** [another pack's index hid objects](../bugs/fixed/part-of-another-index.md), [stops piled up](../bugs/fixed/stops-pile-up.md), [an earlier build's list was not written](../bugs/fixed/earlier-builds-list-not-written.md),
[a copy that failed was read without end](../bugs/fixed/copy-on-a-refusing-disk.md), and [every server copied large blobs](../bugs/fixed/every-server-copies-large-blobs.md).

**A promise that gave way:** "a repack moves no bytes" has its own words again, and says that it does not hold on a server in demand. That is [a cost of the fix](../bugs/fixed/never-warms.md), and no design could keep both.

**Taken out:** each of the seven fixes to the product, in turn. A test failed for each.

**Staged, and held:**

| fix | what was tried |
|---|---|
| [The copy](../bugs/fixed/never-warms.md) | A step that hangs while its pack is collected. The bucket lost the pack, and its object was not served. Its blocks stayed on the disk until the step ended. A stop during such a step did not wait. |
| [A fork's lost LFS object](../bugs/fixed/repair-misses-a-forks-lfs.md) | The only pointer in a deleted fork, an undeleted one, or a fork's fork, also with the one between purged. A parent whose name is in use again. Each repair failed, as it should. With a purged fork, one that was never made, or no pointer, it succeeded. |
| [The stopped import](../bugs/fixed/import-test-waited-in-vain.md) | The test's process was killed. An import that was stopped ended at once, and one that was running within 10 s. |

**Only read:** [the sweep's check before an abort](../bugs/fixed/sweep-aborts-a-live-upload.md), and [the repair of a borrowed record](../bugs/fixed/repair-spoils-a-shared-record.md). With a `--cache-limit` that the disk can hold, a copy takes no room from uploads: only pinned blocks count against them.

**Suspected, and not staged:**

- Two repairs at once, of two forks in one record, each write what they have read. One can bring back damage that the other has mended. Another repair mends it. That was [later shown and fixed](../bugs/fixed/repair-writes-back-stale-bytes.md).
- A record of a commit graph has its CRC within it, too. That is seeded with the commit's id and the offset, so another graph would need the same commit at the same place.
- A cache that is full of other repositories' blocks has no free room, so its server begins no copy.
- A copy's reads are charged to no tenant. One step at a time, and 2 MiB for a request, are all that bound them.

**Changed tests:**

| test | verdict |
|---|---|
| The fleets of `lab/sim` | Stricter. Their reads now count as demand, as a server's do. No limit, seed or fault has changed. |
| `TestRepairReadsEachForksPackInOneRecord` | As strict. Its setting up has moved into a function, with the same steps. |
| `TestImportOutlastsCollectionsAndKills` | As strict. Only the import's process group has changed. |

This check gave the servers of `replica`'s tests a way to have peers. The existing tests have none, as before.
