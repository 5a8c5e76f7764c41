# A batch offered an LFS object that was known to be damaged, so a client deleted the last good copy

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of clients.
- **Showed:** The bucket damaged one byte of an old object, and a download found that. `git lfs prune --verify-remote` then said "1 verified with remote", and deleted the only copy that could have repaired it.
- **Cause:** Only a batch for uploads heeded the mark of damage. A download batch is all that a prune asks.
- **Fix:** A download batch reads each marked object again. One that is still damaged gets an error, with the advice to repair it. One that is whole loses its mark.
  Damage that nobody has met still passes, since a batch cannot read all that it names. `kedge verify` reads everything.
- **Test:** `TestBatchOffersNoObjectThatIsKnownToBeDamaged` in `lfs`.
- **Cost:** The batch waits for those reads, as the download did, but [at most 15 s](batch-waits-for-damaged.md).
