# `mirror --push` could not make a protected branch beside its alias

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of format 8. This was a regression, which no release had.
- **Showed:** Once `origin/dev` had been pushed to a Kedge that protects `dev`, every pass was refused `dev`, even with an administrator's token.
- **Cause:** In format 8 [an administrator needs `keep-namesakes`](administrator-branches-behind-an-alias.md), and the mirror never gave it.
- **Fix:** When a refusal names the option, the mirror pushes again with it, if it is copying each alias. One that was made or changed on the other host still stops the branch.
- **Test:** `TestPushMirrorVouchesOnlyForAliasesThatItCopies` in `internal/admin`.
- **Cost:** Such a push is sent twice.
