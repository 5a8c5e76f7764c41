# A mirror published the slices of a killed pass

2027-01-09. **Fixed.** Class: security.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** A pass was killed while it sent a private branch. The source let that expire and became public, and the copy served its commits with no token.
- **Cause:** The [check before publishing](mirror-publishes-a-shed-history.md) left out the mirror's temporary refs.
- **Fix:** Their present and logged values count too. The source's log never has those names, so a slice that the source's refs no longer reach keeps the copy private, even while the source retains it.
- **Test:** `TestMirrorPublishesNoSlicesOfAHistoryThatItsSourceLacks` in `internal/admin`.
