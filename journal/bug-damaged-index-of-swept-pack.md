# A clone fails if the disk damages the index of a pack that has been swept

2027-01-05. **Partly fixed.** Class: broken promise.

- **Showed:** A pack is replaced and swept while a request reads it, and then the server's disk damages its copy of that pack's index. The request ends with an error. The next one succeeds.
- **Cause:** The block can no longer be read from the bucket.
- **Fix:** Whoever looks an object up by its id now goes on in the present packs. A full clone or a long fetch knows its objects only by their rows in that index, so their ids are lost with it.
- **Tried:** A sweep that spares packs while any answer is marked. A clone that had run for 10 s then ended whole. One that was too young for a mark still failed, so every sweep would also have to wait 10 s.
  It was not kept: where clones overlap no pack would ever be swept, and `gc` would leave an expired secret in the bucket and not say so. Marks that name their packs would bound that. They were not built.
- **Test:** `TestObjectsAreFoundAgainIfTheirIndexIsDamagedAndSwept` in `repo/maintain`; `TestCloneEndsWholeIfItsIndexIsDamagedAndSwept` there is expected to fail.
