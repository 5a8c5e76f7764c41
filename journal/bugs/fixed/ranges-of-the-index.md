# A store that mishandled a range of the index was not refused

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/one-way-to-commit.md), on mock stores. No real store is known to have these flaws.
- **Showed:** A store that answered a read with both `Range` and `If-None-Match` by a false 304, old bytes, a 404 or another ETag passed the probe, and would have given stale refs.
  One that gave a part of the range made a sound index unreadable. So did one that refused a range which ends beyond the object.
- **Cause:** Reads of an index's header were new, and the probe made none like them. An answer of any other length than was asked for was taken for the whole index.
- **Fix:** The probe, which `kedge bucket check` runs too, makes such a read after each race. If a range is refused as too long, or does not decode, the whole index is read.
  A store may ignore either header.
- **Test:** `TestProbeRefusesAStoreWhoseRangesWouldGiveAWrongIndex` in `bucket`, and `TestStoreThatMishandlesARangeGivesTheWholeIndex` in `commit`.
