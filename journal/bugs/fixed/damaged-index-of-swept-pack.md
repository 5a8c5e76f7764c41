# A clone failed if the disk damaged the index of a pack that had been swept

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** A pack was replaced and swept while a request read it, and then the server's disk damaged its copy of that pack's index. The request ended with an error. The next one succeeded.
- **Cause:** The block could no longer be read from the bucket. A full clone or a long fetch knows its objects only by their rows in that index, so their ids were lost with it.
- **Fix:** Whoever looks an object up by its id goes on in the present packs. And a server with a long answer lists in the bucket the files of over 256 KiB that its answers read, under the repository that owns each.
  A sweep spares just those, so clones that overlap keep no pack for longer than its last reader. It reads the lists 10 s after its plan, by when every answer that knows a replaced file is listed.
  A dead server's list lapses as its mark does. `--break-clones` ignores the lists, and a `--retain` of under 8 s gets no wait. [One case](../open/answer-that-cannot-be-marked.md) is left.
- **Tried:** A sweep that spares all packs while any answer is marked. Where clones overlap, no pack would ever have been swept.
- **Test:** In `repo/maintain`, `TestObjectsAreFoundAgainIfTheirIndexIsDamagedAndSwept`, `TestCloneEndsWholeIfItsIndexIsDamagedAndSwept`, `TestCloneOfAForkEndsWholeIfItsParentSweepsAndItsDiskIsDamaged`,
  `TestAnswersThatOverlapKeepOnlyTheirOwnPacks`, `TestCollectionSaysThatAnExpiredObjectStaysInAReplacedPack` and `TestSweepAllGoesOnWhileARepositoryWaitsForMarks`.
  The drill `swept-blocks` now collects with `--break-clones`, or no pack would be swept under its readers.
- **Cost:** A `gc` that deletes a file of over 256 KiB takes 10 s longer, in which it has no place in a lane. Routine sweeps waited longer than that already.
  New keys, `answers/files-…`: a write a minute for each server and repository with a long answer, or every 5 s while its files change, and a read of each for a sweep.
  Replaced files stay until the first sweep after their last reader, or for a window if its server dies. Nothing records whether they have expired objects,
  so a `gc` that leaves any exits with status 3, unless the repository is younger than the window.
