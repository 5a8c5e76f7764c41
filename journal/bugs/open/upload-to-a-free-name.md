# An LFS object that is uploaded to a free name goes to whoever creates it

2027-01-09. **Open.** Class: security.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** One subject uploads, another creates the repository, and it serves the object.
- **Cause:** [git-lfs uploads before the first push](../../decisions/lfs-catalog.md), and pending objects do not say whose they are.
- **Left:** Keep the uploader with each, and give the new repository only its creator's. Not tried yet.
- **Test:** `TestUploadToAFreeNameDoesNotReachAStrangersRepository` is expected to fail.
