# A mirror that had been replaced deleted a ref that Kedge owned

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of checks, shared hooks and mirrors](../../reviews/checks-hooks-and-mirrors.md). It was never released.
- **Showed:** After a second mirror gave `agent/*` to Kedge, the first, still running, deleted `agent/1` there. No protection binds such a push.
- **Cause:** The log took the pushes of any mirror while one was active, and a mirror reads the settings only in a survey.
- **Fix:** The push option has a digest of the URL and the patterns, and the log compares it with the settings.
- **Test:** `TestReplacedMirrorChangesNothingMore` in `admin`.
- **Cost:** One hash for each push of a mirror.
