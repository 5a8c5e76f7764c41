# A purge blamed a fork that did not exist

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the promises under faults, in 16 of 214 purges.
- **Showed:** It exited 3 with "kept for a fork that was not reached or is being made", and a later run passed.
- **Cause:** One cause is shown: a fork that fails leaves a pin or a membership, which releases spared for a minute, and any file that was left got that one reason. Whether that explains all 16 is not known.
- **Fix:** A purge releases those at once, which only makes a slow fork begin again. Its reason names the file, and the fork or the error that keeps it. It also writes a checkpoint before it closes a generation, so that no new rollup copies a replaced pack; that case is reasoned.
- **Test:** `TestForkThatHasFailedHoldsBackNoPurge` in `maintain`, which kills a fork at each write.
- **Cost:** Forks that are being made during a purge begin again.
