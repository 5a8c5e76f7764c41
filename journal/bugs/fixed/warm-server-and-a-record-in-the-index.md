# A warm server took a record that the index still had for lost

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/one-way-to-commit.md), after the committer's author had suspected it.
- **Showed:** A rollback between a record's write and its swap leaves only the index's copy. `verify` on a server that had seen the push then said that the repository was damaged,
  and that server refused pushes, though one would have written the record again. A cold server found nothing wrong. Every quiet repository now rests with such records.
- **Cause:** That server's head is abridged, and a read that finds the index unchanged returns it. `Index.Carries` looked for the records' bytes.
  Besides, a new committer's first read-back follows the abridged head, so it had no bytes with which to write a missing kept record, and did not try again on the whole one.
- **Fix:** `Carries` and `verify` go by the list of unsettled records, which an abridged head has. A read-back that failed without the bytes is repeated with them.
- **Test:** `TestQuietLogIsWholeWithARecordThatOnlyItsIndexHas` and `TestNextPushToAQuietLogWritesAMissingRecordAgain`, in `maintain`.
  `TestRepairPutsBackTheCarriedRecordFromTheIndex` had asserted the false loss. It now wants a loss only of a damaged record.
  `TestCollectionOnAWarmServerReplacesLostFiles` had come to rely on it too, and now settles the record before it is removed.
