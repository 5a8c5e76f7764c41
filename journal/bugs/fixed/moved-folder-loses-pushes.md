# Servers went on acknowledging pushes into a folder bucket that had been moved aside

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** A `file://` bucket was renamed and a copy put at its path, under three running servers. They stayed ready and acknowledged pushes. After a rolling restart 38 of 50 acknowledged pushes were missing, and during it clones were stale.
- **Cause:** A server holds the folder open, and so follows a rename. It still found its own `cluster/id` there, while every later process used the new folder.
- **Fix:** Each read of a whole object, write and deletion checks that the path still leads to the open folder. If not, storage counts as unreachable until the folder is back or the server is restarted.
- **Test:** `TestFolderThatWasMovedAsideIsNotUsed` in `bucket/folder`.
- **Cost:** One `stat` for a read or a deletion, and two for a write.
