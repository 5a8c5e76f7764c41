# The checksums of mapped files were in no budget

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the checksums of temporary files, and of what earlier checks suspected](../../reviews/checked-sealed-bytes-again.md).
- **Showed:** They take 0.4% of what is mapped: 271 KB were measured for a table of 2 million refs. By that rate, each GB of indexes or derived files in use takes 4 MB, which does not matter for one repository of 30 GB.
  But only the disk bounded the sum. A writer who stored 256 GiB of ref tables could have had idle replicas keep 1 GiB. That was worked out, and not run.
- **Cause:** [The fixes](block-of-another-table.md) [that added them](part-of-another-derived-file.md) did not count them.
- **Fix:** Those of ref tables and derived files count as a replica's memory, so idle replicas are dropped for them. Those of a pack's index are smaller than its filter, which was counted already.
- **Test:** `TestChecksumsOfAMappedTableAreCounted` in `replica`.
- **Cost:** Forks share them, and each is charged for all. So an idle fork may be dropped sooner.
