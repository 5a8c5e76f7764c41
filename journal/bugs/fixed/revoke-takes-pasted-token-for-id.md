# `kedge token revoke` said "Revoked" of a token with something before it

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** A leaked token was pasted as it was found: after `Bearer` or a space, in quotes, or in a URL. The command confirmed the revocation, and the token went on working.
- **Cause:** Whatever did not start as a token does was taken for an id, and an unlimited caller may revoke any id.
- **Fix:** The command and the API refuse an id that has part of a token, even in base64 as Git sends it, a space, a quote, the prefix `token:`, or punctuation at its end. An independent tester found the forms that a first fix missed. Other callers were [refused already](revocation-that-did-nothing.md). A mistyped id, or a token's signature alone, still cannot be told from one that was minted elsewhere.
- **Test:** `TestPastedTokenIsNotTakenForAnID` in `api`.
- **Cost:** A token whose issuer gave it such an id must be revoked by its text, or [with `--exact`](odd-id-cannot-be-revoked.md).
