# A header in Git's configuration replaced `--other-token`

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** The refs that the other token's view hid were deleted, and `--finish` exited with 0.
- **Cause:** The mirror added its header to the user's, and the server took the first.
- **Fix:** The list of headers is emptied first. A listing with fewer refs than the API counts is an error.
- **Test:** `TestMirrorUsesOnlyTheTokenThatItIsGiven` in `internal/admin`.
- **Cost:** Git no longer sends the user's extra headers to a Kedge that the mirror has a token for.
