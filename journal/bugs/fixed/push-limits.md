# A push from a clone with over 100,000 shallow commits was called malformed

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** A depth-1 clone of every branch of a large repository could not push. It was told `malformed command "shallow …"`.
- **Cause:** The bound on lines that are only skipped was far below the number of tips.
- **Fix:** It is 4 million, and beyond that the refusal says what is wrong. The limit of 250,000 refs to a push stays: it is refused whole, and says to push in parts or to import.
- **Test:** `TestPushFromACloneWithManyShallowCommits` and `TestOversizedRequestsAreRefused` in `lab/e2e`.
