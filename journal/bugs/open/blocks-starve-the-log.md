# When the store throttles, reads of blocks starve the log

2027-01-09. **Partly fixed.** Class: broken promise.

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
- **Fix:** Once over three in five of a repository's reads are refused, a server reads nothing ahead, and each scan asks for fewer stripes at a time, down to one. A read of several blocks then waits a second longer after a refusal.
  There is no queue, and records and single blocks never wait longer. A refused read of blocks goes on for up to about a minute, while the store answers others of that repository.

  These are 40 processes with no peers, and 60 reads a second. Each took a depth-1 clone of 30 MB, beside one push a second. Each row is one run, and most shared five cores with other runs.

  | | clones failed, of 40 | pushes failed, of 20 | slowest push, s | SlowDowns |
  |---|--:|--:|--:|--:|
  | before | 27 | 8 | 16 | 26,508 |
  | narrow scans, and reads that go on | 8 | 14 | 22 | 44,719 |
  | those and the second's wait, **which was kept**; a draft, and the final build | 6, 6 | 6, 7 | 15, 21 | 16,607, 34,169 |
  | no wait, but every small call repeated within 100 ms | 19 | 9 | 22 | 22,658 |
  | the wait and those repeats | 0 | 0 | 4.6 | 8,183 |
  | the same, with 8 such repeats at once | 0 | 0 | 21 | 41,112 |
  | that, with no wait for pinned blocks; two runs | 15, 7 | 7, 6 | 20, 18 | 24,407, 48,147 |
  | that, with 64 at once | 0 | 6 | 14 | 94,445 |

- **Left:** Pushes fail about as often as before. The quick repeats were not kept: they can multiply the store's load, and fail `TestAllThatTheSDKRetriesOnlyDelaysACall`, which wants pauses.
  They could be given to the log's reads alone. Records under a prefix of their own would end the cause, and need a new format.
- **Cost:** A store that refuses a steady 70% slows a lone clone. With the quick repeats still in, one of 30 MB took 16 s in place of 12. At 50% it was no slower, nor were pushes at either share.
- **Test:** `TestScansOfAThrottledPrefixEnd`, `TestUnluckyReadGoesOnOnlyWhileOthersAreAnswered` and `TestSteadyShareOfRefusalsCostsOnlyTheRetries` in `blocks`. `TestScansLeaveTheLogAShareOfAThrottledPrefix` is expected to fail: about 60% of attempts are still refused.
- **What an independent check of the narrow scans found:** At a steady 70% of refusals, a lone clone took 5 to 69 s, where 4cf4473d took 6 to 19. Two more runs passed limits of 100 and 150 s, and a hang was not ruled out. At 85% both builds fail. The change is kept, since without it most clones of a throttled fleet fail.
