# A repeated `git push -o wait` set the queue back, and denied that it had landed

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/queue-reverts-and-offboarding.md).
- **Showed:** The manual says to repeat a push to learn its outcome. While the change was in a candidate, each repeat gave that up, with all later ones. After it had landed, Git still printed "Not yet landed".
- **Cause:** Every such push began a new wait, in place of the old one.
- **Fix:** The receiver answers a push that has landed as it does any repeat. One that is in the queue, with the same token and options, gets the position that it has. Neither is logged, so no verdict has changed.
- **Test:** `TestARepeatedPushKeepsItsCandidateAndTellsOfItsLanding` in `api`.
