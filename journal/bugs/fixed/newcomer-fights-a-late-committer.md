# A newcomer fought the committer of a crowd whenever one swap was late

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of `TestFleetWithoutPeersCarriesTheLoad`, in [an independent check](../../reviews/checked-fourth-fixes.md).
- **Showed:** `TestFleetWithoutPeersCarriesTheLoad` [failed once](../../reviews/checked-fourth-fixes.md), with 102 loops a second in the 2 s in which reads stall. No request failed.
  It did not fail again by itself in 168 runs, so the cause is known only from runs in which the committer was held up.
- **Cause:** A server's first push in 5 s always raced, and among 300 servers some push is always a first. It lost, unless a swap of the committer was late, as one in a hundred is.
  It then adopted every marker too, and the two fought. Each loss put off the record with the stall's backlog, and the one that yielded might have all but linked it. The test has 300 ms to spare.
- **Fix:** A newcomer with no peer counts a loss, and makes no swap, if the index is under 2 s old and one of its last eight records has eight entries.
  If nobody commits during its yield, it races as before. The rule [does not apply on a slow store](../../reviews/checked-newcomer.md), where a yield takes seconds.
- **Test:** `TestNewcomerLeavesACrowdToACommitterThatIsLate` and `TestNewcomerCommitsForItselfOnceACrowdHasGone` in `commit`. The fleet's test is unchanged.
- **Cost:** If a crowd's committer does stop, the next takes over later: with a pause of a second, the loop's p99 is 1.0 s, and was 0.6 to 0.8.
  A server with no peer that pushes within 2 s after a burst has ended waits for one yield, about 360 ms. If the committer cannot list, it waits for the reminder, 2 s or more.

The fleet's test, with a seed for each run. A rival is another server that wins a swap in those 2 s.

| in the 2 s in which reads stall | runs | with a rival, before | after | failed, before | after |
|---|---|---|---|---|---|
| the committer pauses for 200 ms, soon after the stall | 64 | 42 | 5 | 3 | 0 |
| one swap in twelve is late | 40 | 18 | 0 | 0 | 0 |

**Tried, and dropped:** that a crowd's committer yields at its first loss. Any win of a newcomer then changed the lead. With a pause of 150 ms, 2 runs of 16 failed where none had.

**Left as it is:** a server that has a checkpoint to install still races, since that cannot be announced. So does one that saw under two swaps in its yield.
And late writes add up without any rival: each costs about 120 ms, so three on the backlog's way would fail the test. That was not seen.
