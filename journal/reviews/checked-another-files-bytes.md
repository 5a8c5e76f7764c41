# An independent check of the fixes for another file's bytes

2027-01-05. It had not written [the fix to merges](../bugs/fixed/merge-trusts-another-index.md). Nobody else has read its own fixes.

**Verdict:** that fix holds for rows that are read by their number, and was not enough. **Found and fixed:**

- [An aligned page of another pack's buckets passed the CRCs in memory](../bugs/fixed/crc-of-sealed-bytes.md), and a collection dropped live objects. Temporary files had the same fault.
- [A row with the wanted id was trusted](../bugs/fixed/another-index-invents-an-object.md), so a lookup could find what the pack lacked.
- [Derived files had no check in memory.](../bugs/fixed/part-of-another-derived-file.md)

**Only read, and nothing found:**

- Marking, rescue, repacks and checks of connectivity get rows and buckets by two functions, which now check all that they rely on. The search for a delta's base reads unchecked offsets, and then checks the row.
- An entry is checked against the CRC in its row, so another pack's entry does not pass. Filters and block sums are in memory.
- No false "corrupt" on a sound disk. A block that has been viewed is pinned until its file is released, on the disk or in memory, and a repair writes the same bytes under a lock.
  A block that an earlier run left has its CRC before it can be viewed. A full cache fails the view, before any check. A swept pack keeps its pinned blocks.

**Suspected, and not staged:** damage beside a row, in the same KiB or in a block's first use, now fails that row too. That is repaired, unless the pack has been swept or the bucket is down.
`scratch` compares two runs of a job by 32 bits.
