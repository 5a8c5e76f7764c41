# When the store throttles, reads of blocks starve the log

2027-01-09. **Open.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md): with 300 servers that reached no peer, and when 130 started at once.
- **Showed:** Here on 42 processes, with a prefix limited to 80 reads a second. Each server took a depth-1 clone of 45 MB, while one push a second came through any. Each row is one run.

  | | clones failed, of 42 | pushes failed, of 25 | slowest push, s | SlowDowns |
  |---|--:|--:|--:|--:|
  | no peers | 22 | 10 | 19 | 22,167 |
  | no peers, paced | 0 | 0 | 30 | 3,626 |
  | a third start at once | 1 | 0 | 3.8 | 7,945 |
  | a third start at once, paced | 0 | 0 | 0.5 | 1,303 |

  With 60 reads and three pushes a second, the start of a third failed 6 clones and 9 of 75 pushes. With the spacing alone it failed none.
- **Cause:** Each read backs off by itself, and a server has dozens under way. So the store turns away most attempts, the log's among them, and a read gives up after 9 s.
- **Tried:** Pacing, in b32a9db5. While a repository's reads were turned away, a server spaced its attempts at blocks and pack tails: by 4 s times the fourth power of the share that was refused.
  Records never waited, and single blocks went before scans. With the spacing alone, 45 of 75 pushes failed with no peers, in the run of 60 reads, where 47 had. The records alone exceeded that limit.

  It was undone. An independent check had the store refuse a steady share of one repository's reads, while 100 clients fetched blobs from one cold server.
  At a half, a one-line push took 19 s and the next had no answer in 150 s, where they had taken 0.1 s. At 30%, one took 46 s. At 70%, dozens of reads broke off, where none had.
  A lone clone of 100 MB at a half got 38 MB in 60 s, where it had been whole in 7 s. The gap stayed though slowing down did not lower the share. The pushes probably waited in line with the scans; that was not traced.

  A gap that doubles with each refusal was not built: it would stop all reads on a store that refuses a steady tenth for others' reasons.
- **Left:** A pace must let a push's reads go first, and end when it does not help. One server cannot easily tell that, since in a large fleet its own slowing hardly changes the share.
- **Test:** `TestFleetLeavesTheLogAShareOfAThrottledPrefix` in `blocks` is expected to fail: the store refuses 90% of its attempts, and 59 to 67% with that pacing. `TestSteadyShareOfRefusalsCostsOnlyTheRetries` fails with the pacing.
