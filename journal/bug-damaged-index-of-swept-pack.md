# A clone fails if the disk damages the index of a pack that has been swept

2027-01-05. **Partly fixed.** Class: broken promise.

- **Showed:** A pack is replaced and swept while a request reads it, and then the server's disk damages its copy of that pack's index. The request ends with an error. The next one succeeds.
- **Cause:** The block can no longer be read from the bucket.
- **Fix:** Whoever looks an object up by its id now goes on in the present packs. A full clone or a long fetch knows its objects only by their rows in that index, so their ids are lost with it. Only keeping every replaced pack for as long as any answer lasts would close that. It was not built.
- **Test:** `TestObjectsAreFoundAgainIfTheirIndexIsDamagedAndSwept` in `repo/maintain`; `TestCloneEndsWholeIfItsIndexIsDamagedAndSwept` there is expected to fail.
