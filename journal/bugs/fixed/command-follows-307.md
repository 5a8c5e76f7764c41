# Commands followed a 307 or 308 of a change

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of every promise.
- **Showed:** `kedge token revoke` sent its body, a token, to the other address. The changelog says that no redirect of a change is followed.
- **Cause:** [The first fix](redirect-acknowledges.md) refused only the redirects that turn a change into a GET.
- **Fix:** The commands and the Go client send through one function, which follows redirects only for reads.
- **Test:** `TestARedirectMakesNoReadOfAChange` in `internal/admin`.
- **Cost:** An address that answers 307 or 308 must be replaced by the final one.
