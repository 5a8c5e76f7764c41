# A landing whose key was being removed waited for good

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of [an earlier fix](new-secrets-landing-dropped.md).
- **Showed:** It was asked for when only some servers had removed its key. It still waited after all had, and its token had expired.
- **Cause:** The server that tried it took the key for a new one, and gave up before it looked at expiry.
- **Fix:** Expiry and revocation end a landing whoever signed it. Until then that server neither lands nor drops it.
- **Test:** `TestExpiryEndsALandingWhoseSignerIsUnknown`.
