# A running copier stood still after a resume

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `copier-stands-still-after-a-resume.sh`.
- **Showed:** After `kedge bucket resume`, every pass of a running `--follow` failed. It copied nothing more, and did not exit.
- **Cause:** The copier pins the text of `cluster/id` at its start, and a stop and a resume each change that.
- **Fix:** When the id has changed, the command begins again, and judges the source as a new one would. It waits while the cluster is stopped, and exits if the source is another cluster's. It does not use its `--accept` a second time.
- **Cost:** Its metrics are not served while it waits.
- **Test:** `TestFollowEndsOnceItsSourceHasBeenResumed`.
