# One server with a shorter `--retain` shortened everyone's window

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** A server was started once with `--retain 1s`. A later `gc --bucket` destroyed a branch that the others promised to keep for a
  day.
- **Cause:** Each server overwrote the bucket's retention as it started, and each collected by its own.
- **Fix:** The bucket keeps the longest, and every collection reads it first. To shorten it, `--shorten-retain-from` must name the present
  value. A server with less starts and warns: to refuse it would let one mistaken longer value stop every restart.
- **Test:** `TestLongerRetentionHoldsUntilItIsShortenedOnPurpose` in `internal/repo/maintain`.
- **Cost:** One more read for each collection, and a new flag. A shorter `--retain` alone no longer takes effect.
