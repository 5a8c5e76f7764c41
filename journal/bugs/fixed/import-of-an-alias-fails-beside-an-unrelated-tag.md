# An import could not bring its alias pair if another new ref had a namesake

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [format 8's rule for aliases](../fixed/administrator-branches-behind-an-alias.md), which brought this regression.
- **Showed:** The source has `origin/stable-1`, and new branches `stable-1` and `v2`. The target protects only `stable-*`, and has its own tag `v2`. The import was refused `stable-1`.
- **Cause:** `keep-namesakes` covers a whole push. The import withheld it if any new ref, protected or not, has a namesake that the source lacks.
- **Fix:** Such refs go last, in pushes of their own. `mirror --push` already parts them, since it halves a push that is refused.
- **Test:** `TestImportBringsAnAliasPairBesideAnUnrelatedTag` in `internal/admin`.
- **Cost:** One more push.
