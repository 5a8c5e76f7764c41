# One hung connection fails a fork, an undelete or a change of limits

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** The store left one swap unanswered. A push waits that out. A fork and an undelete to another name got 503 after 9 s, and a change of limits was left unknown.
- **Cause:** A swap is sent once. The pins and the limits take its silence for an outage, and do not read and try again as a committer does.
- **Fix:** Both use `bucket.SwapSurely`. It sends the same swap again after 1.5, 3.5 and 6 s of silence, and soon after an error. No request is withdrawn, so a slow store loses nothing. At most one lands, and after a conflict a read tells whether one has.
- **Cost:** A store that takes over 1.5 s to swap gets a second request for each pin.
- **Test:** `TestSwapsOutsideTheLogOutlastAHungConnectionAndABriefOutage` in `server`, and `TestForkOutlastsOneHungConnection` in `lab/e2e`.
