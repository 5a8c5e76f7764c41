# Others could read an LFS object that was uploaded to a free name

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, from the limits of [an earlier fix](upload-to-a-free-name.md).
- **Showed:** Any reader of the name downloaded it while the name was free. So did any reader of a fork that had lost its pin, and had copied the object.
- **Cause:** Downloads from a free name looked as every subject at once. A hidden key is told by its folder and stamp, and a copy has neither. A fork that copied files also dropped its list of hidden keys.
- **Fix:** A download looks only as its own subject. The copy is a private key of the uploader's, which from level 10 is [unconfirmed](successor-reads-a-stale-lfs-upload.md). The fork keeps the list.
- **Cost:** Such a copy is shown once its uploader pushes a pointer to it, and no longer at that subject's first event.
- **Test:** `TestUploadToAFreeNameIsOnlyItsUploaders` in `lfs`, and `TestUploadToAFreeNameStaysHiddenInAForkThatCopiesIt` in `maintain`. `TestScope` read from a free name, and now creates the repository first.
