# A token with an id such as `token:7` could not be revoked by that id

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the fix for [pasted tokens](revoke-takes-pasted-token-for-id.md), which caused it.
- **Showed:** Servers took a token whose issuer had chosen the id `token:7` or `<7@ci>`. Its revocation by id was refused, and with `--bucket` even that by its whole text.
- **Cause:** The check for a badly copied id had no exception. With `--bucket` the command reads the id out of the token, and that was checked too.
- **Fix:** A revocation can say that its id is exact. The command does so for an id that it has read out of a token, and with `--exact`, which the refusal names.
- **Test:** `TestTokenWhoseIDLooksBadlyCopiedCanBeRevoked` in `admin`.
- **Cost:** The request has a new field, `exact`. It is sent to a server only with `--exact`, which an earlier server refuses.
