# After a rename, collection took history that was inside its window

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of forks and collection.
- **Showed:** LFS uploads had given a free name a log. A repository was renamed to it a window later, and its next `gc` took a commit that had just been forced away.
- **Cause:** The log's old dates were believed for the positions of the past that came to it.
- **Fix:** Such a past is aged only by dates from the undelete on.
- **Test:** `TestPastIsNotAgedByTheDatesOfItsNewName` in `maintain`.
- **Cost:** That history can last for up to a window longer.
