# A token that an older build had narrowed to the view `refs*` listed more than its parent

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md).
- **Showed:** With real processes. An older build let a token with the view `refs/heads/` be narrowed to `refs*`. After the upgrade the child listed a tag that its parent could not.
- **Cause:** [The star](star-in-a-tokens-view.md) was dropped first, so a prefix of branches became `refs`, which shows everything. No other view moved out of its parent's.
- **Fix:** The star is dropped last. `refs*` means the branches that start with that word, in a URL too. `refs` and `refs/*` show everything, as before.
- **Test:** `TestWhatAViewHas` and `TestNarrowedViewShowsNoMore` in `auth`.
