# A rebuilt table of LFS objects shows an upload to which another subject had pointed

2027-01-10. **Fixed.** Class: security.

- **Found by:** The fix of [the stale upload](stale-lfs-upload-passes-for-a-repair.md).
- **Shows:** Ann's upload outlasts its repository, and Bob pushes a pointer to it in the next one. Then the store loses that table of LFS objects, no copy has it, and `repair` rebuilds it. Bob can now read the object.
- **Cause:** Only the table says whether an upload is confirmed, and a listing of the objects does not.
- **Fix:** The log's link to a table has a hash of each of its unconfirmed keys, and a rebuild leaves those so. That goes wherever the link does, to forks and copies too. Beyond 128 keys, the uploaders who have most are named whole, and beyond 128 uploaders one hash covers every private key. So a flood can hide more than it must after a loss, and never show more.
- **Not chosen:** A second key in the bucket for each confirmation: sweeps, copies and purges would have to know it, and a fork could not write its own. To hide all private keys: that takes every object of the table from its readers.
- **Left:** An upload whose server died between storing and logging it was in no table. That [was fixed later](rebuilt-lfs-table-shows-an-unlogged-upload.md).
- **Cost:** At most 1.2 KB for a table, in the state. A table with no unconfirmed key is as it was. No storage request.
- **Test:** `TestRebuiltTableConfirmsNoUploadThatHadAnothersPointer` in `maintain`, and `TestTableCoversItsUnconfirmedKeysWithinABound` in `wal`.
