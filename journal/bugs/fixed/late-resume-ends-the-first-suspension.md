# A late resumption ended a cluster's first suspension

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `late-resume-ends-the-first-suspension.sh`.
- **Showed:** In a cluster that had never revoked anything, a `kedge owner resume` that was given up applied after a later suspension.
- **Cause:** An empty list reports position 1, since zero means none. The first change was logged at 1 too, and so seemed to have been seen.
- **Fix:** The list is created by an entry of its own, as it already was for a webhook.
- **Test:** `TestLateResumptionEndsNoFirstSuspension` in `lab/e2e`.
- **Cost:** One more swap, once in a cluster's life.
