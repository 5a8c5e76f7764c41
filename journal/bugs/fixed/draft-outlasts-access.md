# A pack was drafted for a caller who had lost its access

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** Reading the code.
- **Showed:** Only in a test. A fetch's draft read and borrowed at the owner's cost before the door had judged the caller again. No byte of it was ever sent.
- **Cause:** A stranger to a private repository is refused on arrival, so an anonymous fetch of one never got this far, as we had feared. But one that arrived while the repository was public, and sent its body late, did. So did one whose token ended meanwhile.
- **Fix:** No draft begins unless the token is still good, or the replica's present state is public. It costs no read.
- **Test:** `TestNoPackIsDraftedForACallerWhoHasLostAccess` in `server`.
