# A server that had stood in for the committer rewrote a busy repository, and pushes waited for seconds

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The project's own tests, in CI.
- **Showed:** `TestFleet` failed in CI, well after all servers had restarted: 728 MB were read from the bucket where it allowed 21, and the loop's p99 was 4,220 ms.
- **Cause:** a server hears only of the swaps that it wins, so it took the time after handing over for a pause in the pushes. A full disk was ruled out: it makes the test fail with "no space left".
- **Fix:** [whether a repository is quiet is read from its log](../../decisions/quiet-is-read-from-the-log.md). The test's limits were not changed for it. They changed later, with [the block cache](../../decisions/one-cache.md#old-and-new), in which each zone reads from the bucket what it used to get from other zones.
- **Test:** `TestFleet` in `lab/sim`, and `quiet_test.go` in `internal/repo/maintain`.
