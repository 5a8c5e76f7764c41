# An empty list allowed everything

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** `"writers": []` opened a branch to all, and a token minted for `"repos": []` got all its parent's.
- **Cause:** An empty list was taken for one that was left out.
- **Fix:** It is refused, in `writers`, `repos` and `ref_prefixes`, and in the claims of a token. The Go types send it, and no
  longer drop it.
- **Test:** `TestEmptyListNeverMeansAll` in `internal/server/api`, and `TestEmptyListOfRefPrefixesIsNoGrant` in `internal/auth`.
- **Cost:** A platform that signs `"ref_prefixes": []` for no limit must leave the claim out.
