# `mirror --push` takes a gateway's page for a stored LFS object

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** The independent check behind [an earlier fix](finish-takes-a-page-for-an-lfs-upload.md), which covers only copies into Kedge.
- **Showed:** A gateway in front of the other host answered an LFS upload with its own page and 200. The command exited with 0, and that host lacked the object. Kedge still has it.
- **Cause:** Git LFS makes the upload, and believes any 200 unless the host offers a `verify` action.
- **Fix:** Each object that was uploaded is downloaded again, and so has its hash checked. One that does not come back is sent once more. If it still does not, it holds back the refs that need it, and the command fails.
- **Not chosen:** To ask for an upload again, or only for a link: some hosts offer those for every object.
- **Cost:** Each object that `--push` sends is also downloaded once, which some hosts charge for. The work folder has a batch of objects twice.
- **Test:** `TestPushTakesNoGatewaysPageForAStoredLFSObject` in `admin`.
