# A token's view that ended in a star showed only the default branch

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md).
- **Showed:** A token's view is promised to trim listings as `/only/VIEW` does. `/only/feat*` listed `feature`, but a token with the view `feat*` did not, and could not update it.
- **Cause:** [The star](view-loses-its-slash.md) was given its meaning only in a URL.
- **Fix:** It has that meaning wherever a view is read.
- **Test:** `TestViews` in `lab/e2e`.
- **Cost:** Such a token that was minted earlier now lists those refs. A view has never hidden objects, or limited writes.
