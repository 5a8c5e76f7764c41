# A server took its own pause for an outage of storage

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestBriefOutageFailsNoRequest/cut` failed once with "storage is unreachable", and left no log. With only the servers stopped for 6 s
  now and then, the case `lose-reply` of that test failed in the same words in 5 runs of 12. The case `cut` was not seen to fail again.
- **Cause:** A call to storage was given up after 9 s without progress, by the clock. That counted time in which the server stood still or had no
  processor. It woke, and refused the request without asking the store again. The `Monitor` already left such time out.
- **Fix:** The time by which an attempt or a back-off ends later than it was due is not counted.
- **Test:** `TestPauseOfTheServerIsNotSilenceOfTheStore` and `TestPauseBetweenAttemptsIsNotSilenceOfTheStore`. The first test named is unchanged,
  and passed 12 runs of 12 with the same stops.
- **Cost:** If storage is really out, a refusal comes later by as long as the server stood still.
