# A change that conflicted, or failed a search, counted as a withdrawal

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, from the code.
- **Showed:** After two such changes, their sender's others waited behind everyone's for a minute or more.
- **Cause:** Every drop of a change that had once been merged counted, unless a check's report made it. These two are made by a step.
- **Fix:** A search's culprit does not count, nor does a change that a step drops while it is in no candidate.
- **Test:** `TestOnlyAChangeThatLeavesACandidateIsAWithdrawal` in `land`.
