# A clone waits a minute for a store that throttles every read

2027-01-10. **Open.** Class: broken promise.

- **Found by:** [The test of every route](../fixed/every-route-in-every-outage.md).
- **Showed:** With every read under `data/` refused with `SlowDown`, `verify` failed after 64 s, where an outage allows 15. A clone that needs blocks reads the same way.
- **Cause:** A server sends a throttled prefix one bulk read a second, to leave the log its share. Nine refusals cannot tell a store that answers nothing from one that answers one read in ten, so it waits for 96, and for a minute.
- **Left:** Giving up after 9 s would fail about 39% of reads on a store that refuses nine in ten, and `TestThrottledReadWaitsLongButNotForEver` requires that they last. Asking faster would have 400 servers send that prefix 3,200 reads a second. Neither was built.
- **Test:** `TestThrottledBulkReadEndsInTime` in `server` is expected to fail.
