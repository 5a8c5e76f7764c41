# One LFS object that the target refused stopped the mirror of every ref

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the connectors.
- **Showed:** A side branch had an object over the target's limit. Each pass failed before any ref, in both directions.
- **Cause:** All objects go before any ref, and any failure ended the pass.
- **Fix:** After a refusal the objects go one by one. A push that needs a refused one counts as refused, so its refs are found by halving, and left alone. A cut-over still fails.
- **Test:** `TestRefusedLFSObjectHoldsBackOnlyItsRefs` in `admin`.
- **Cost:** Each survey downloads such an object again.
