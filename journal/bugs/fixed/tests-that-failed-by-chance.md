# Three tests failed by chance

2027-01-09. **Fixed.** Class: test.

- **Found by:** Repeating each test of `internal` and `cmd` by itself on a busy machine, with 2, 8 and 32 processors.
- **Showed:** `TestBusyRepositoryDoesNotWaitForAPass` lacked a repository in 1 run of 24, and saw its pass end in 2 of 400.
  `TestLostTableOfARestore` had a record put back in 1 of 191. `TestScansOfAThrottledPrefixEnd` had 76% refused, where 75% are allowed, in 1 of 300.
- **Cause:** The system was right each time.
  The first assumed an order between two repositories that a pass copies at once. Its hook also woke on the test's context, which ends a moment before the pass's.
  In the second, a refused restore withdraws its files in the background, and the repair found that entry's record not yet written.
  The third took its share from 1 to 29 attempts, since its scans end soon after it begins to count.
- **Fix:** The first waits until the pass is stuck, and then for the call's own context. The second lets the withdrawal end.
  The third holds six rounds together to the same share, and fails if it has counted nothing. No limit has changed.
- **Test:** Those. With each record's write delayed by up to 15 ms, the second failed 51 times of 150 before, and never after. Without pacing, the third fails with 97%.
