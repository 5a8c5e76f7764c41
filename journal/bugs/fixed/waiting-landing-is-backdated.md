# A landing that had waited was dated before its parents

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** `git log --since` and `--shallow-since` then missed commits, and `git log main..mine` listed too many.
- **Cause:** The committer's time was that of the request.
- **Fix:** Unless the request gives a time, each commit has that at which it is made, by every way of landing.
- **Cost:** A candidate that is made again has another id, so an earlier report on the same merge no longer counts for it. It binds from level 10.
- **Test:** `TestALandingIsDatedWhenItIsMade` in `api`.
