# One owner's silent receivers stopped everyone's webhooks, and a pause never reset

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** After 32,768 hooks of one owner had fallen behind, no other hook was sent. A receiver that failed one post in ten
  fell behind for good.
- **Cause:** The bound on tasks was shared by all. The pause was reset only when a hook had caught up.
- **Fix:** An owner takes no more tasks than are left free, and at that share a failing task gives way. The pause starts afresh
  after any delivery, which had been fixed already.
- **Test:** `TestOneOwnerCannotTakeEveryTask` and `TestPauseGrowsOnlyWhileNothingIsDelivered` in `internal/server/webhook`.
