# A copier's last swap, landing after the promotion, is taken for a rollback

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A copier was killed with a swap of an index on its way. The copy was promoted, a server read that index, and the swap then landed. The store was sound, and the repository was held until `kedge bucket resume`. When the index was the list of revocations, the whole cluster stopped.
- **Cause:** Each pass replaces the skip at the end of the copy's index, so its versions do not continue each other. The fence took the earlier one for evidence.
- **Fix:** The fence remembers no version that a copier may have written. Such a version has no write that was confirmed in this bucket, and a server's first swap makes the late one fail.
- **Test:** `TestCopiersSwapThatLandsAfterThePromotionIsNoRollback` in `bucketcopy`.
