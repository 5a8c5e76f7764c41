# A fork outlived its lifetime if the store dropped one note

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A fork with a lifetime of 15 s was served after 100 s. Only the weekly sweep would have ended it.
- **Cause:** Each look at a fork wrote the note for the next, and deleted its own. Only the first note was looked for.
- **Fix:** The next note is looked for, and written again if it is gone, before the last is deleted.
- **Cost:** One request for each look, of which a fork has a few.
- **Test:** `TestForkEndsThoughTheStoreDropsItsNextNote` in `maintain`.
