# Receivers' records kept every other entry out of the log

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of receivers' records and the shorter loop](../../reviews/receivers-records.md). It was never released.
- **Showed:** With 1,000 receivers' records a second, on the tests' store of 30 ms writes, an ordinary entry was not linked in 3 s. Folds, deletions and large pushes are such entries.
- **Cause:** Pages take about 750 records a second from the tail. Each swap links the written records first, so those that waited took all the room that a page had made.
- **Fix:** Receivers' records leave 1 KiB of the tail. The entry then takes 61 ms.
- **Test:** `TestStoredRecordsLeaveRoomForOtherEntries` in `log/commit`.
- **Cost:** At that load 683 records were linked in a second, where 760 had been.
