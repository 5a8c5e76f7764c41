# A rescue left out the LFS objects that a fork or a renamed repository had inherited

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the operator's tools.
- **Showed:** After a lost manifest, the export had the inherited packs, and called each inherited LFS object missing, though the bucket had it. It also did not say that it had lost the default branch.
- **Cause:** It took from the pins only their files, and not their folders of LFS objects.
- **Fix:** It also looks among the objects that the pins cover. It says that it does not know the default branch.
- **Test:** `TestRescueWithoutTheManifestFindsInheritedLFSObjects` in `maintain`.
