# A dry run passed where the landing was refused

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** On a branch with a queue it said "Would land" of a commit that no check had seen.
- **Cause:** A dry run had an exception from the rule of the queue, and that rule hid the checks.
- **Fix:** It has none. With `wait`, it says that the change would wait.
- **Cost:** To look for conflicts on such a branch, a dry run must ask to wait.
- **Test:** `TestADryRunIsRefusedAsItsLandingIs` in `api`.
