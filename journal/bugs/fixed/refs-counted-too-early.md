# The limit on refs was judged by a count that was out of date

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A repository was at its limit, and a ref was deleted through one server. The next push, through another, was refused as over the limit. The other way round, one push passed the limit.
- **Cause:** A busy server checks a push against a snapshot that it has not confirmed, and the limit used that snapshot's count.
- **Fix:** The refs are counted in the replica's latest state, which has passed the confirmed position. A refusal is judged again on a confirmed snapshot.
- **Test:** `TestRefsAreCountedAsOfThePush` in `server`.
- **Cost:** A push that this limit refuses takes one more read of the index.
