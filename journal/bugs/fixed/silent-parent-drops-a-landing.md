# An outage of a fork's parent dropped a change for good

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** The store refused the parent's keys for 20 s. A change that had passed was dropped, because "its parent can no longer say" what had landed.
- **Cause:** Any error of reading the parent was taken for its being gone.
- **Fix:** Only a refusal ends a wait. An error of another repository is a 503, or leaves the change waiting.
- **Cost:** None.
- **Test:** `TestASilentForkOrParentDropsNoChange` in `api`.
