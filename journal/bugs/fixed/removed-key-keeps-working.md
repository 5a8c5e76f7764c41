# A token whose key had been removed went on working in the requests that it held open

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** A stolen key was taken out of `--token-keys`, and new requests got 401. An event stream that its token had opened still delivered later pushes, and a push whose last bytes had been held back was applied.
- **Cause:** An open request checked its token again only for expiry and revocation.
- **Fix:** Wherever it does that, it also checks that the present keys accept the issuer's token that it is, or was narrowed from.
  [So does the stacker](queued-landing-outlives-key.md) of a landing that waits for its turn.
- **Test:** `TestRequestThatIsOpenEndsWithItsTokensKey` in `access`.
- **Cost:** A look in the cache of tokens at each check, and one more signature to verify for each open request after the keys are read again.
