# A mirror published private history that had expired at its source

2027-01-09. **Fixed.** Class: security.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** A private history was replaced, and the source was made public once it had expired there. The copy became public with it, to readers with no token. With a new root that took the advised `--force`, which was a regression; otherwise it took nothing.
- **Cause:** An equal id was taken to show that the two histories were equal.
- **Fix:** Before a copy becomes public, each value that it drops or retains must be reached by the source's refs, or be in its retained log. Otherwise the copy stays private, and `--force` makes the copy anew. That pass reads the copy's whole retained log.
- **Test:** `TestMirrorPublishesNoHistoryThatItsSourceHasShed` in `internal/admin`.
