# A landing that waited for its turn was applied after its token's key had been removed

2027-01-06. **Fixed.** Class: security.

- **Found by:** An independent tester of the fix for [a removed key](removed-key-keeps-working.md).
- **Showed:** A thief's merge was queued behind a slow one. The key was removed, and new requests got 401. The merge then landed, with 201.
- **Cause:** A stacker checked only for revocation, and the landing that it was sent did not say which key signed its token.
- **Fix:** A landing carries the issuer's token, and the stacker checks that against its own keys wherever it checks for revocation.
- **Test:** `TestLandingThatWaitsForItsTurnEndsWithItsTokensKey` in `lab/e2e`.
- **Cost:** With `--token-keys`, the peers' call has a new field. An earlier build refuses that call, so during an upgrade a newer server stacks such landings itself, or has a newer peer do it, and two stackers may race.
  Those that an earlier build receives are not checked. A server that lacks a new key withdraws the landings of its tokens, so give it to all servers first.
