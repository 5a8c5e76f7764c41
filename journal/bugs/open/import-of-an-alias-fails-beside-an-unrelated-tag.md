# An import cannot bring its alias pair if another new ref has a namesake

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of [format 8's rule for aliases](../fixed/administrator-branches-behind-an-alias.md), which brought this regression.
- **Showed:** The source has `origin/stable-1`, and new branches `stable-1` and `v2`. The target protects only `stable-*`, and has its own tag `v2`. The import is refused `stable-1`. By reading, so is `mirror --push`.
- **Cause:** `keep-namesakes` covers a whole push. The import withholds it if any new ref, protected or not, has a namesake that the source lacks.
- **Left:** No fix was built. To leave out unprotected refs needs the target's protections, which can change before the push. To send such refs in a push of their own would avoid that race.
- **Test:** `TestImportBringsAnAliasPairBesideAnUnrelatedTag` in `internal/admin` is expected to fail.
