# An answer from before an outage passed for the store's return, and requests took 18 s

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** The store's reads took over 100 ms, and then it went silent. After 9 s the server took it to be back, and waited 9 s more.
- **Cause:** A caller began its own check of the store's identity while one that would do for it was slow. That one was answered, and ended only earlier checks. The caller's met the outage, and then returned the answer that it had held all along.
- **Fix:** A check that is answered ends all those whose callers came before it.
- **Test:** `TestEarlierCheckAnswersForACallerWhoCameBeforeIt` in `bucket`.
- **Cost:** With reads of the store that take 1.1 to 1.8 s, the median request takes about 2 s longer. At 2.3 s, 142 of 180 reads got 503, against 109 before, in one run.
