# A waiting landing outlived the secret that signed its token

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A leaked secret was replaced, and its token got 401. That token's waiting landing still landed. The same held for a public key that was removed.
- **Cause:** The log kept the token's id and expiry, and nothing of its key.
- **Fix:** It keeps a hash of each key on which the token rests. At its turn the landing is dropped unless such a token would still be taken.
- **Cost:** Up to 21 bytes less for a waiting landing's message. One that began to wait below level 7 has no hashes.
- **Test:** `TestAWaitingLandingDoesNotOutlastItsSecret`, `TestSignersEndWithTheirTokens`.
