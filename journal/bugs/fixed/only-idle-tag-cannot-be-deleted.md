# A repository's only idle tag could not be deleted

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the fixes of format 8, before their release.
- **Showed:** `git push URL :refs/tags/v1` and `kedge mirror --push` were told that they delete every idle tag.
- **Cause:** [The guard of pruned refs](prune-through-the-active-view.md) took that for a prune.
- **Fix:** A push of one ref passes it. One of several still needs `URL/only/refs`.
- **Test:** `TestPushOfSeveralRefsDeletesOnlyThoseInUse`.
- **Cost:** A prune that drops exactly one ref is not guarded.
