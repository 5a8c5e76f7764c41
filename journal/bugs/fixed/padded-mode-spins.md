# One long entry of a tree was parsed again for each entry of another

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** A push of 300 KB, with a mode that had millions of leading zeros, made every clone compute for half an hour.
- **Cause:** Comparing two trees parsed the old one's next entry anew each time. Pushes, fetches, repacks and collections all compare trees.
- **Fix:** They share one cursor, which parses no entry twice. The loops over a push's links and a fetch's ids also stop when their client goes.
- **Test:** `TestChangedEntriesParsesNoEntryTwice` in `git`.
