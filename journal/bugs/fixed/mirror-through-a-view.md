# A mirror finished without the refs that its token could not see

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of checks, shared hooks and mirrors](../../reviews/checks-hooks-and-mirrors.md). It was never released.
- **Showed:** With an `--other-token` that had a view, `--finish` exited with 0 and left branches behind.
- **Cause:** The mirror took a listing through a view for the whole repository.
- **Fix:** It refuses a token whose view hides refs. The active view hides none from it.
- **Test:** `TestMirrorRefusesATokenThatSeesOnlySomeRefs` in `admin`.
- **Cost:** One request for each survey of a Kedge.
