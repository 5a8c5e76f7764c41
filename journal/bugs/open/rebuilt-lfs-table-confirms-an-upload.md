# A rebuilt table of LFS objects shows an upload to which another subject had pointed

2027-01-10. **Open.** Class: security.

- **Found by:** The fix of [the stale upload](../fixed/stale-lfs-upload-passes-for-a-repair.md).
- **Shows:** Ann's upload outlasts its repository, and Bob pushes a pointer to it in the next one. Then the store loses that table of LFS objects, no copy has it, and `repair` rebuilds it. Bob can now read the object.
- **Cause:** Only the table says whether an upload is confirmed, and a listing of the objects does not.
- **Tried:** A rebuild now leaves each upload unconfirmed that has no pointer yet. For one that has, the bucket is the same whoever pushed that pointer.
- **Not built:** To hide them all would take every object of that table from its readers. A second key in the bucket for each confirmation would end it, and sweeps, copies and purges would have to know that key.
- **Test:** `TestRebuiltTableConfirmsNoUploadThatHadAnothersPointer` in `maintain` is expected to fail.
