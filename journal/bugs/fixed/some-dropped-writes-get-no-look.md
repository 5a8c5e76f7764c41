# Some writes that a rollback removed in mid-change got no look

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** Listing what an entry can rest on, for [the look after each swap](../../decisions/looking-after-the-swap.md).
- **Showed:** The store dropped a fork's membership of a pin between its write and the fork's swap. The fork was acknowledged, and its parent could sweep its files.
- **Cause:** Only packs and ref tables were looked for. A search for every other write that comes before an entry found: pins, a webhook's or a wait's marker, a fork's key in its parent's list, a lifetime's note, an erasure's mark, a table of the LFS catalog, the withheld pack, what a fork or an undelete copies, and the files of the audit trail.
- **Fix:** Each is looked for after its swap. A missed file holds the repository. An empty key is written again, and so is a file of the trail, from the history that it was made of. A fork reads its pins and memberships, and on a miss pins or copies its files before it answers.
- **Test:** `TestNoChangeSucceedsWithoutAWriteThatTheStoreDropsBeforeItsSwap` drops each write of eight changes in turn. All eight failed before. It stages neither the withheld pack, a wait's marker, a mirror's lifetime nor an erasure's mark, which take the same path.
- **Cost:** A fork waits for one more round of reads: one for its key in the list, two for each membership, and one for a lifetime. A webhook, a table of the catalog and a repository's first waiting landing each wait for one read. A collection makes two for each file of the trail. A plain push or fetch makes none. These are counts, and nothing was timed.
