# A block of another ref table, at the same offset, was served as good

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** In a staged test, a server's disk gave 8 KiB of an earlier table in place of the present one's. Its refs were then read with their old values, and no error.
- **Cause:** A block's CRC lies in the block, and is seeded only with its offset. Bytes from a peer, the bucket or an earlier run are hashed, so only damage to a file in use could do this.
- **Fix:** The cache keeps in memory a CRC for each KiB of a mapped table, which it checks against what it put there. Each block that is read must match those too. The format has not changed.
  Those sums [are xxHash now](cache-crc-of-a-clients-records.md).

  [A pack's index](part-of-another-index.md) had the same fault.
- **Test:** `TestBlockOfAnotherRefTableIsNotServed` in `internal/replica`.
- **Cost:** A table of over 256 KiB is read once more when it is mapped, and takes 0.4% of its size in memory, once for all forks. That [is counted now](checksums-in-no-budget.md): it is 4 MiB for each GiB of tables in use. Each read of a block takes the CRC of 1 or 2 KiB more.
