# When the store throttled, reads of blocks starved the log

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md): with 300 servers that reached no peer, and when 130 started at once.
- **Showed:** Here on 42 processes, with a prefix limited to 80 reads a second. Each server took a depth-1 clone of 45 MB, while one push a second came through any. Each row is one run.

  | | clones failed, of 42 | pushes failed, of 25 | slowest push, s | SlowDowns |
  |---|--:|--:|--:|--:|
  | no peers, before | 22 | 10 | 19 | 22,167 |
  | no peers, after | 0 | 0 | 30 | 3,626 |
  | a third start at once, before | 1 | 0 | 3.8 | 7,945 |
  | a third start at once, after | 0 | 0 | 0.5 | 1,303 |

  With 60 reads and three pushes a second, the start of a third failed 6 clones and 9 of 75 pushes. With the spacing alone it failed none.
- **Cause:** Each read backed off by itself, and a server has dozens under way. So the store turned away most attempts, the log's among them, and a read gave up after 9 s.
- **Fix:** While a repository's reads are turned away, a server spaces its attempts at blocks and pack tails: by 4 s times the fourth power of the share that was refused. Records never wait.
  Single blocks go before scans, which wait outside the lanes. Time in a line that moves does not count towards giving up.
- **Tried:** The spacing alone failed 45 of 75 pushes with no peers, in the run of 60 reads, where 47 had failed. We put that down to their blocks waiting behind scans, but the records alone also exceeded that limit.
  A gap that doubles with each refusal was not built: it would stop all reads on a store that refuses a steady tenth for others' reasons.
- **Test:** `TestRecordsAreReadWhileAFleetWantsMoreThanTheStoreGives`, `TestShortReadPassesTheScansOfAThrottledRepository` and `TestReadsOfARepositoryThatIsTurnedAwayForGoodFailTogether` in `blocks`.
- **Cost:** If a store refuses half of a repository's reads whatever Kedge does, each server tries only four of its blocks a second. Reads are slower for about 3 s after a spell in which all were refused.
