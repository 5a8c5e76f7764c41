# A state's needs left out the tables of an erased fork

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A reading of the code.
- **Showed:** Until a checkpoint, a cold start opens the ref tables of a fork that has since been erased. `State.Needs` did not name them. So `verify` passed on a warm server after one was lost.
- **Cause:** The state forgot them with the repository, and the copier had a rule of its own for them.
- **Fix:** The state remembers them as it does a restore's, and the copier's rule is gone.
- **Test:** `TestVerifyReadsTheTablesThatAReplayOfAnErasedForkOpens` in `maintain`.
