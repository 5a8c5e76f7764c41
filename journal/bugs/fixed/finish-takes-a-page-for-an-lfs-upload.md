# A mirror took a gateway's page for a stored LFS object

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `finish-takes-a-page-for-an-lfs-upload.sh`.
- **Showed:** A gateway answered one upload with its own page and 200. `kedge mirror --finish` exited with 0, which says that the old host may go, and Kedge lacked the object.
- **Cause:** Any 200 counted as stored, and nothing asked again.
- **Fix:** After each batch of uploads the mirror asks for those objects. If one is absent, the pass is tried again.
- **Left:** `mirror --push` needed [a fix of its own](mirror-push-believes-a-gateways-page.md).
- **Test:** `TestGatewaysPageIsNotTakenForAStoredLFSObject`.
- **Cost:** One more request for each batch of objects.
