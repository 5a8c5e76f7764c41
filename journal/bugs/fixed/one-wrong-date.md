# One wrong date from the store ended the retention window

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** One read of an index had a `Last-Modified` that was 25 hours ahead. A collection destroyed a branch that was
  deleted seconds before, and idempotency keys were forgotten.
- **Cause:** The date was believed, though the same reply's `Date` contradicted it.
- **Fix:** No date in a read or a listing is later than both its reply's and the server's clock. The first fix went by the reply
  alone, so a proxy with a slow clock made objects older. A date in the past does the same harm, so one that is over ten minutes
  old is read again before it goes into the log, and the later counts. So is the date that a swap which links nothing passes on, unless an entry brings it.
  A store that is [wrong every time](../open/stores-clock-is-believed.md) needs another witness.
- **Test:** `TestNoDateIsLaterThanItsReply` and `TestWrongDateOfAReplyMakesNoObjectOlder` in `bucket`;
  `TestStoreWhoseClockWasWrongAgesNothingInTheLog` in `propose`; `TestStoreWhoseClockIsWrongEndsNoRetention` in `maintain`.
- **Cost:** The first change to a repository that has been idle for ten minutes waits for one more read.
