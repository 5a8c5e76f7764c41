# `mirror --push` takes a gateway's page for a stored LFS object

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** The independent check behind [an earlier fix](../fixed/finish-takes-a-page-for-an-lfs-upload.md), which covers only copies into Kedge.
- **Showed:** A gateway in front of the other host answered an LFS upload with its own page and 200. The command exited with 0, and that host lacked the object. Kedge still has it.
- **Cause:** Git LFS makes the upload, and believes any 200 unless the host offers a `verify` action.
- **Left:** Asking to upload again proves nothing, since some hosts offer that for every object. Asking to download each object was not tried.
- **Test:** `TestPushTakesNoGatewaysPageForAStoredLFSObject` in `admin` is expected to fail.
