# In a long outage, an overloaded server took 20 s to refuse a request

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the fixes that nobody else had read](../../reviews/checked-third-fixes.md).
- **Showed:** Staged under a fake clock, with storage silent and no processor free. A request was refused after 20 s, where 15 s are promised.
- **Cause:** The longer wait for [the backlog of an outage](../open/backlog-after-an-outage.md) also held while the outage went on.
- **Fix:** That wait ends when storage is found to be down, as a wait for memory does. The client is told that the server is too busy.
- **Test:** `TestStartDoesNotWaitOutALongOutage` in `internal/server/flow`.
