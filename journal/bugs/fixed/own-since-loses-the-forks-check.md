# With a caller's own position, a repeated merge landed a fork's later commits

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the fixes of format 8, before their release.
- **Showed:** The Python and TypeScript clients repeated `merge` with the same `since`, and it landed what the fork had gained.
- **Cause:** They sent the fork's present position with the caller's old one, and the server then skipped its older check.
- **Fix:** That check runs unless the request may race.
- **Test:** `TestCopyOfAMergeFromAForkLandsNoLaterCommit`.
