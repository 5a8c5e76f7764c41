# A server took its own store for another, and broke off a clone

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The drill `swept-blocks`, in [an independent check](../../reviews/checked-objects.md).
- **Showed:** In the drill `swept-blocks`, a fetch that had begun failed with "the bucket's address now leads to another store". Nothing had happened to the store.
- **Cause:** After a 404 the server reads `cluster/id`. If that read's context ended because a swept block was not found, the read failed with that cause, and the id was taken to be missing. Other requests shared the verdict.
- **Fix:** A check whose context has ended gives no verdict. Nor does it pass on the 404 for the id, which its caller took for the answer about its own key.
  The same cause, and a look at what is cached, could also have a replaced pack taken for swept while the bucket still had it. Now only a read whose context lasts can show that.
- **Test:** `TestCheckThatIsCutOffFindsNoOtherStore` and `TestAnotherStoresAnswerIsNotBelievedWhenItsCheckIsCutOff` in `bucket`; `TestPackIsNotTakenForSweptBecauseAnotherWas` in `internal/replica`.
