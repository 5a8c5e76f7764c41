# A push could miss an object in its own pack, when the disk gave another pack's index

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/checked-sealed-bytes-again.md) suspected it, and did not stage it.
- **Showed:** In a staged test, the temporary file of a pack of over 1 MiB held another pack of the same shape for a while. A lookup said that a pushed object was absent, with no error.
  A push or a restore makes such lookups to refuse banned objects, and to tell whether an update is forced. We staged the lookup, and not a whole push.
- **Cause:** The pack was read by its mapping, and checked only by the CRCs within it, which another pack's bytes pass.
- **Fix:** A seeded hash of each KiB of the index stays in memory, and each row and bucket is compared as it is read. The filter is copied to memory.
- **Test:** `TestAnotherPackOnTheDiskHidesNoObjectOfAPush` in `internal/git/ingest`.
- **Cost:** For a pack of over 1 MiB: one more read of its index, a hash of 1 or 2 KiB for each row or bucket, and a few bytes of memory for each object, which no budget counts. The time was not measured.
