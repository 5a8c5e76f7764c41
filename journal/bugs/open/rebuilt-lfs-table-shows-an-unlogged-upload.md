# A rebuilt table of LFS objects shows an upload that was never logged

2027-01-10. **Open.** Class: security.

- **Found by:** [The fix for logged uploads](../fixed/rebuilt-lfs-table-confirms-an-upload.md) admitted it.
- **Shows:** Under a reused name, a server stores Ann's upload and dies before it has logged it. Bob pushes a pointer to it. The store loses a table of LFS objects, no copy has it, and `repair` rebuilds it. Bob can now read the object.
- **Cause:** The table's link covers only the unconfirmed keys that it had. In a listing, a key that no table had looks like a confirmed one.
- **Tried:** To leave such a key unconfirmed if it has no pointer, which leaves only this case. To hide all private keys would take every object of the table from its readers.
- **Test:** `TestRebuiltTableConfirmsNoUploadThatWasNeverLogged` in `maintain` is expected to fail.
