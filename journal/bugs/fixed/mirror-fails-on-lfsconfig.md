# A `.lfsconfig` that names another server gave status 3 for good

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the mirror.
- **Showed:** Mirrors, exports and imports named objects that were not meant to be there.
- **Cause:** They did not read the file, as a push does.
- **Fix:** One function leaves out of their reports the objects that only tips with such a file point to. Those that the source has are still copied.
- **Test:** `TestMoveTakesStoredLFSObjectsThatMightBeKeptElsewhere` in `internal/admin`.
- **Cost:** None.
