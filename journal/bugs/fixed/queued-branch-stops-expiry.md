# An expired branch with a merge queue kept all others from expiring

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/queue-reverts-and-offboarding.md).
- **Showed:** An expiry covered an idle branch that had a queue. No branch of its batch expired, and `gc` failed with "other changes kept coming first".
- **Cause:** Expiry leaves out the branches that `Permit` protects. The queue's rule is in the guard, so the log refused the whole push.
- **Fix:** Expiry leaves out a branch with a queue too.
- **Test:** `TestABranchWithAQueueKeepsNoOtherFromExpiring` in `maintain`.
