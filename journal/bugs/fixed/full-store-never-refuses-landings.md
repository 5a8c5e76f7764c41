# On a full store, a landing was never refused

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the core, on 9bc05f7a.
- **Showed:** Each small push to `refs/for/main` waited 12 s for an unknown outcome, while other pushes were refused.
- **Cause:** Only the stacker asked whether the store takes writes. By then the landing had been sent, and could no longer be refused.
- **Fix:** The receiver asks first, and a landing with no answer raises the same doubt as a push, [if its log has stood still](landing-timeouts-slow-other-repos.md).
- **Test:** `TestFullStoreRefusesLandings` in `lab/e2e`. It fails without the fix.
