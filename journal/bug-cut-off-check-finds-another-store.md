# A server took its own store for another, and broke off a clone

2027-01-05. **Fixed.** Class: broken promise.

- **Showed:** In the drill `swept-blocks`, a fetch that had begun failed with "the bucket's address now leads to another store". Nothing had happened to the store.
- **Cause:** After a 404 the server reads `cluster/id`. If that read's context ended because a swept block was not found, the read failed with that cause, and the id was taken to be missing. Other requests shared the verdict.
- **Fix:** A check whose context has ended gives no verdict.
- **Test:** `TestCheckThatIsCutOffFindsNoOtherStore` in `bucket`.
