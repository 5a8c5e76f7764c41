# Several pages of the console mislead

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Landings says "its turn" of a change that is in a candidate, and links to `main`'s checks whatever the target. Compare says "may land" of a change whose candidate has failed.
  A file's diff is cut at 2,000 lines, with no way to the rest. The log's filter finds nothing for a tag's short name, or for an actor as it is shown, and does not say so.
- **Cause:** The pages know nothing of candidates. The filter takes a short name for a branch's.
- **Left:** Not reached.
- **Test:** `TestLogsFilterFindsATagByItsName` in `console` is expected to fail. The others have none.
