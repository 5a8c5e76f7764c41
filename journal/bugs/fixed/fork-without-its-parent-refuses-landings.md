# A fork of one branch refused honest landings once its parent was gone

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** The manual, which admitted it.
- **Showed:** Any source that had left the branch before the fork was refused.
- **Cause:** The rows that say what had landed were the parent's.
- **Fix:** A source cannot have landed if no commit between its base and the fork has touched one of its files. Such a source now lands. Any other is still refused, with the advice to rebase, since it could land twice.
- **Cost:** Such a landing reads those commits, up to 64 MiB.
- **Test:** `TestForkOfOneBranchAsksItsParentWhatHasLanded` in `lab/e2e`.
