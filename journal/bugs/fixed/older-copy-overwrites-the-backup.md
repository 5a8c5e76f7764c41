# An older copy could be copied over the backup

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** Refreshing a rehearsal's bucket with the two addresses swapped rolled the backup back, with status 0.
- **Cause:** Only the clusters' ids were compared, and all copies of one cluster have the same.
- **Fix:** A source that is a copy is refused if its time is earlier than the destination has, or if it is a rehearsal and no later.
- **Test:** `TestOlderCopyIsNotCopiedOverALaterOne`.
- **Cost:** None.
