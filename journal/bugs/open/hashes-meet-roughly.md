# Dulwich cannot push a new ref to a SHA-256 repository

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An [independent check](../../reviews/sha256-checked.md) of SHA-256 repositories.
- **Showed:** Dulwich 1.2 gives 40 zeros as the old value, beside 64 digits, and is told of a "malformed command".
- **Cause:** The zeros are a constant in Dulwich.
- **Left:** Nothing was tried. It loses and mixes nothing. The check's [two findings in mirrors](../fixed/mirror-and-the-other-hash.md) are fixed.
- **Test:** None.
