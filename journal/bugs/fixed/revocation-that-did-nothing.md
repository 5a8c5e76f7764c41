# A revocation was confirmed and did nothing, and an early token could not be revoked

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** An owner's administrator revoked a token by its id, was told that every server would refuse it, and it went on
  pushing. A token whose `nbf` was ahead was "nothing to revoke".
- **Cause:** An id takes effect only for the caller's descendants, and nothing told which ids those were. A token had to be valid
  now to be revoked.
- **Fix:** A minted id carries a mark of each ancestor, and an id without the caller's gets 403. It is logged all the same, for
  descendants that an earlier version minted. A token to revoke is checked as at the end of its life. An independent check found
  that a grandchild's id was still confirmed if it was cut short, so an id now ends with a mark of itself.
- **Test:** `TestRevocationByIDSaysWhenItMayDoNothing` in `internal/server/api`, and
  `TestTokenThatIsNotYetValidIsKnownOnlyToRevokeIt` in `internal/auth`.
- **Cost:** Minted ids are 9 characters longer, and 9 more for each ancestor. Revoking an id that is not known to be a descendant's was 200,
  and is 403.
