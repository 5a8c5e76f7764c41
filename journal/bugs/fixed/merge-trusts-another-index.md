# Rows of another pack's index made a merge drop a push

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the fixes to packs' indexes, copies, stops, lists of files, `verify` and restores](../../reviews/checked-indexes-and-kept-records.md).
- **Showed:** In a staged test, two pushes had packs of one length, and a server's disk gave the first one's rows in place of the second's. A merge took those for copies of objects that it had already.
  It logged a pack without the second push's commit. Next door, a lookup that had read such rows or buckets found nothing, if another reader repaired them before it made its check.
- **Cause:** [The first fix](part-of-another-index.md) checked only lookups. Repacks, collections and clones also read rows by their number, and a repack's own check reads the same rows.
  And a lookup checked what was on the disk by then, and not what it had read.
- **Fix:** Every row that is read from the disk is copied, and the copy is checked against the CRCs in memory. A bucket is copied before it is read. Later fixes closed [two](crc-of-sealed-bytes.md) [gaps](another-index-invents-an-object.md).
- **Test:** `TestMergeLosesNothingToRowsOfAnotherPack` in `maintain`, and `TestRepairDuringALookupHidesNoObject` in `pack`.
- **Cost:** In a pack of 200,000 objects, on a busy machine, a row that is read by its number took 230 ns in place of 50, and a lookup that finds its object 240 ns in place of 130.
  That is about 2 s for each pass over ten million objects. Whole clones and repacks were not timed. Small indexes are in memory, and cost no more.
