# Blame refused 15 MB of history

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** A file of 78 KB with 200 versions, each changing 5% of its lines, got 413.
- **Cause:** The bound on one comparison's steps was applied to their sum.
- **Fix:** It bounds each, and their steps count towards the blame's own bound.
- **Cost:** A hostile history can take 32 times as many steps before it is refused. Flow control charges for them.
- **Test:** `TestBlameOfAFileThatChangesAllOver`.
