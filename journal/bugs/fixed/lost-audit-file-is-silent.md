# A lost file of the audit trail left no sign

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `lost-audit-file-is-silent.sh`.
- **Showed:** The store lost one file under `audit/`. `kedge audit` answered as if its pushes had never been made, and `kedge verify` said sound.
- **Cause:** Nothing said which files should be there. Positions with no record get no file, so a hole between two names proves nothing.
- **Fix:** From level 10 each file has an empty note of the same name under `trail/`. It is written after the file, before the entry that gives the events up, and a sweep deletes it first. A note without its file is a `lost` record, unless the file has had its time, or its events are in the log or in other files. `verify` reads the trail, after all else. `repair` takes a copy that matches its checksum, and the positions and time in its name. From a bucket of the same cluster it also takes files that have no note. The raise to level 10, and each sweep, write the notes that are lacking.
- **Not chosen:** A chain of names misses the loss of the newest file, or of all. Ranges in the log would grow in every manifest, and outlast their repository. Both need a second record of what sweeps have deleted, since the period can be made longer. Neither would cover the files that format 9 has written.
- **Also:** A segment that a newer build had written went into the trail as `lost`, for good. That now fails the collection.
- **Cost:** One more write for each file, one more listing for each query, and three more for each sweep. `verify` and `repair` read the whole trail: by estimate, 200 GB after 90 days of 250 pushes a second. With no copy, `verify` fails until the file's time is over.
- **Left:** Only a copy notices the loss of a file together with its note, or a loss below level 10, where an older server's sweep would leave the notes behind.
- **Test:** `TestEachLostFileOfTheTrailIsShownAndPutBack`, `TestTrailWithNoNotesIsWholeAndGetsThem`, `TestFileThatIsLostBeforeItsEventsExpireIsWrittenAgain` and `TestHistoryOfANewerBuildIsNotCalledLost` in `maintain`. `TestTrailSaysWhatTheBucketHasLost` wanted `verify` to pass a damaged file, and now wants it named.
