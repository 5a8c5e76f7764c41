# Some writes that a rollback removes in mid-change get no look

2027-01-10. **Partly fixed.** Class: lost data.

- **Found by:** Listing what an entry can rest on, for [the look after each swap](../../decisions/looking-after-the-swap.md).
- **Showed:** The store drops a fork's membership of a pin between its write and the fork's swap. The fork is acknowledged, and `kedge verify` says that it has lost its pin. Its first push or collection mends that, unless its parent has swept the files by then.
- **Cause:** Nothing looks for a new fork's pins, a webhook's marker, a table of the LFS catalog, or the history that a fork copies. A missed LFS object fails its upload, but holds nothing. Only the pin was staged.
- **Tried:** Nothing, for want of time. A fork could run its guard behind its answer, for two more reads.
- **Test:** `TestPinThatTheStoreDropsBeforeAForksSwapIsMissed` is expected to fail.
