# A rebuilt table of LFS objects shows an upload that was never logged

2027-01-10. **Fixed.** Class: security.

- **Found by:** [The fix for logged uploads](rebuilt-lfs-table-confirms-an-upload.md) admitted it.
- **Showed:** Under a reused name, a server stores Ann's upload and dies before it has logged it. Bob pushes a pointer to it. The store loses a table of LFS objects, no copy has it, and `repair` rebuilds it. Bob can now read the object.
- **Cause:** The table's link covered only the unconfirmed keys that it had. In a listing, a key that no table had looked like a confirmed one.
- **Fix:** From format 10 the link also has a Bloom filter of the confirmed private keys. A rebuild leaves any other unconfirmed, for its uploader to confirm. The filter lacks none of its own, so no accepted object is hidden.
- **Not chosen:** To hide all private keys, which takes every object of the table from its readers. Sums of the keys' hashes, from which a stray could be solved: an object that was lost with the table spoils them.
- **Left:** The filter takes about one stray in 170,000 for its own, up to 8,192 private keys in a table. It stops growing there: by calculation that is one in 40 at 32,768 keys, and most at a table's limit of 131,072. A table from below level 10 has no filter until it is written again.
- **Cost:** 4 bytes of the state for each confirmed private key, and at most 32 KiB for a table. No storage request.
- **Test:** `TestRebuiltTableConfirmsNoUploadThatWasNeverLogged` in `maintain`, and `TestFilterHasEveryConfirmedKeyWithinABound` in `wal`.
