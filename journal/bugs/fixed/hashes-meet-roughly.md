# Dulwich cannot push to a SHA-256 repository

2027-01-10. **Outside the model.** Class: broken promise.

- **Found by:** An [independent check](../../reviews/sha256-checked.md) of SHA-256 repositories.
- **Showed:** Dulwich 1.2 gives 40 zeros as the old value, beside 64 digits, and is told of a "malformed command".
- **Cause:** The zeros are a constant in Dulwich.
- **Tried:** Taking 40 zeros for no value. Dulwich 1.2 was then refused for its pack, whose checksum does not match, and so is its push to a ref that exists. So it was not kept.
- **Why it is no bug of the server:** Git 2.56's own server refuses Dulwich 1.2.17 too, for a new ref and for one that exists. Its daemon said "unsupported object format 'sha1'". To pass, a server would have to take a pack of SHA-256 objects whose checksum is not theirs.
  The check's [two findings in mirrors](mirror-and-the-other-hash.md) are fixed.
- **Test:** `TestCommandWithIDsOfTwoHashesIsRefused` in `smarthttp`.
