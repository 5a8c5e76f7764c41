# A cold server answered a fetch with a whole clone

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Known from an earlier round.
- **Showed:** A fetch of a few commits from a server with an empty disk was sent all the history.
- **Cause:** Haves were looked up only in the packs that had arrived.
- **Fix:** The lookup waits for the blocks that it needs.
- **Test:** `TestHavesAreHeededWhilePacksLoad` in `git/upload`.
