# Dulwich cannot push to a SHA-256 repository

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An [independent check](../../reviews/sha256-checked.md) of SHA-256 repositories.
- **Showed:** Dulwich 1.2 gives 40 zeros as the old value, beside 64 digits, and is told of a "malformed command".
- **Cause:** The zeros are a constant in Dulwich.
- **Tried:** Taking 40 zeros for no value. Dulwich 1.2 was then refused for its pack, whose checksum does not match, and so is its push to a ref that exists. So it was not kept.
- **Left:** It loses and mixes nothing. The check's [two findings in mirrors](../fixed/mirror-and-the-other-hash.md) are fixed.
- **Test:** `TestFortyZerosAreNoValueInASHA256Command` in `smarthttp` is expected to fail.
