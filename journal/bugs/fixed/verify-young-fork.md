# `verify` called a fork sound whose inherited ref table was lost

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** With that table gone from the bucket, a warm server verified the fork, which no cold one could read.
- **Cause:** Until a fork had a checkpoint of its own, its table was not among the files that were checked.
- **Fix:** `verify` reads all that a cold start would.
- **Test:** `TestWarmVerifyOfANewForkReadsItsTable` in `internal/repo/maintain`.
