# Two namesakes that were new to the other host stopped a whole `--push`

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the mirror.
- **Showed:** Kedge gained `refs/heads/x` and `refs/heads/refs/heads/x`. Each pass failed, and copied nothing.
- **Cause:** The mirror looked for namesakes only among the host's refs. Git also matches those that the same push makes, and those under `refs/remotes/`.
- **Fix:** Namesakes never share a push, and `refs/remotes/` counts too.
- **Test:** `TestPushBringsBothOfTwoNamesakes` in `internal/admin`.
- **Cost:** Up to one more push for each pair.
