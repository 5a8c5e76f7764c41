# A server that alone could not write started, and was ready

2027-01-10. **Fixed.** Class: broken promise. It was never released.

- **Found by:** An independent check.
- **Showed:** The store refused one server's writes as over a quota, and took the others'. That server started, passed `/readyz` and refused every push. So did one that had started on a full store, once there was room for all but it.
- **Cause:** [A start on a full store](../open/full-store-cannot-be-freed.md) asked whether others can write only if its own writes got no answer, and never again once it served.
- **Fix:** While the writes of its start are put off, a server reads the count of ticks each second. It fails `/readyz` until 20 s after it last saw the count move, or until it can write.
- **Test:** `TestServerThatAloneCannotWriteIsNotReady` in `lab/e2e`.
- **Cost:** One more small read a second, on such a server only. It is still ready until the count first moves, which takes about 10 s.
