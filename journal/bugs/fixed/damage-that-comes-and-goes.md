# A disk that gave a wrong byte once could make a push store it

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Known from an earlier round, and listed by the independent check at the start of this one.
- **Showed:** A byte of a pushed pack's temporary file was changed after its object had been hashed, and put back before the file's last check. The push was accepted, with the wrong byte under a fresh checksum. Only packs of over 1 MiB are on the disk.
- **Cause:** The stored pack was copied from a mapping of that file, which was checked only afterwards.
- **Fix:** It is copied from blocks that are checked in memory. So are the objects that were compressed anew. A repack needs no change, since it verifies what it has written.
- **Test:** `TestDamageThatComesAndGoesIsNotStored` in `internal/git/ingest`.
- **Cost:** One more read and CRC of such a pack. It was not measured.
