# Commits that named one position overwrote each other

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the core.
- **Showed:** Six agents read a file at one position, and committed to it with that position. In half the rounds all six got 201.
- **Cause:** A commit was compared only with logged events, and not with those before it in its own stack.
- **Fix:** One that an earlier landing of its stack overtakes waits for the next stack, where the events refuse it. Each landing of a logged stack is compared, and not only its two ends.
- **Cost:** A bound commit reads the trees of each landing since its position.
- **Test:** `TestOfCommitsThatNameOnePositionOneWritesAFile`.
