# A change took 21 s to fail if the store came back only for reads

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `outage-that-ends-read-only-outlasts-15s.py`.
- **Showed:** The store was away for 7 to 9 s, and then answered reads and no writes. Changes that began in the outage ended after 19 to 21 s, where 15 are promised.
- **Cause:** A request's budget paid only for waits that failed. A read that succeeded after 7 s was free, and the wait for a verdict then had its whole 12 s.
- **Fix:** The monitor remembers its last silence until a write is answered. While it does, that silence and a request's wait for a verdict, a landing, a trial or a write of up to 1 MiB have 13.5 s together.
- **Not chosen:** To charge the silence to the budget. That limits every later wait, so a long upload would fail on a store that had recovered.
- **Cost:** After an outage of 5 s, a change that has waited through it has 6.5 to 8.5 s for its verdict and not 12, unless its server gets an answer to a write. On a store that takes 3 s to write, that can leave it unknown.
- **Limits:** A larger upload keeps its 9 s. So does a job, such as a purge or a sweep, which took up to 18 s to fail.
- **Test:** `TestEveryRouteEndsInTimeWhenTheStoreReturnsOnlyForReads` and `TestChangeEndsInTimeWhenTheStoreReturnsOnlyForReads` in `server`.
