# One wrong date from the store ended the retention window

2027-01-05. **Fixed.** Class: lost data.

- **Showed:** One read of an index had a `Last-Modified` that was 25 hours ahead. A collection destroyed a branch that was
  deleted seconds before, and idempotency keys were forgotten.
- **Cause:** The date was believed, though the same reply's `Date` contradicted it.
- **Fix:** No date in a read or a listing is later than its reply's. Retention still rests on the bucket's clock: a store
  that is wrong in both headers is believed.
- **Test:** `TestNoDateIsLaterThanItsReply` in `bucket`.
