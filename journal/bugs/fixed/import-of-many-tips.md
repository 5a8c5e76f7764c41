# An import of 2 million distinct tips slowed down without end

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** After nine minutes 453,000 had arrived, and each push took longer than the one before.
- **Cause:** For each push, Git was given every tip that had arrived, and read them all.
- **Fix:** Refs go in batches of 20,000 from the start. Git is given the default branch, the batch's own old values, the last 1,000 tips and
  a sample of 10,000 others. So the work for a batch is bounded: 2 million took about four minutes, at an even pace.
- **Test:** `TestImportTellsGitOfFewOfTheTipsThatHaveArrived` in `internal/admin`.
- **Cost:** Beyond 10,000 tips, history that only a few of them reach may be sent a second time.
