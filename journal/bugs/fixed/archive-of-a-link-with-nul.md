# A link with a NUL in it kept a commit from being archived

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Any writer could commit a symbolic link whose target had a NUL byte. `GET ~/archive` then answered 503, "try again shortly", for good.
- **Cause:** No tar header can hold that byte.
- **Fix:** The target ends at the NUL, as it does in a checkout.
- **Test:** `TestArchiveEndsALinkAtANULAsACheckoutDoes` in `internal/server/api`.
