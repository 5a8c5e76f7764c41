# When the store throttles, reads of blocks starve the log

2027-01-09. **Fixed.** Class: broken promise.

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
- **Tried next:** Narrow scans, in 8a091bbd. Once over three in five reads were refused, each scan asked for fewer stripes at a time, down to one, and waited a second longer after a refusal.

  These are 40 processes with no peers, and 60 reads a second. Each took a depth-1 clone of 30 MB, beside one push a second. Each row is one run, and most shared five cores with other runs.

  | | clones failed, of 40 | pushes failed, of 20 | slowest push, s | SlowDowns |
  |---|--:|--:|--:|--:|
  | before | 27 | 8 | 16 | 26,508 |
  | narrow scans, and reads that go on | 8 | 14 | 22 | 44,719 |
  | those and the second's wait, which was released; a draft, and the final build | 6, 6 | 6, 7 | 15, 21 | 16,607, 34,169 |
  | no wait, but every small call repeated within 100 ms | 19 | 9 | 22 | 22,658 |
  | the wait and those repeats | 0 | 0 | 4.6 | 8,183 |
  | the same, with 8 such repeats at once | 0 | 0 | 21 | 41,112 |
  | that, with no wait for pinned blocks; two runs | 15, 7 | 7, 6 | 20, 18 | 24,407, 48,147 |
  | that, with 64 at once | 0 | 6 | 14 | 94,445 |

  Pushes failed about as often as before. At a steady 70% of refusals, a lone clone of 40 MB took 5 to 69 s, and twice over 100.
- **Fix:** `bucket.Monitor.Pace` replaces the narrow scans.
  - Reads of blocks, pack tails and LFS objects, and those of verification and of forks' copies, wait in a line for their prefix. Its gap is half a round trip, times the cube of the refusals for each answer, up to 1 s.
    So it is 5 ms at a half, and about 60 ms at 70%. Requests take turns.
  - The log's files, and whatever a push or another change reads, have a line of their own that is 64 times as fast. The committer waits in none.
  - A read holds nothing while it waits: no room in a lane, and no block that a push may want too.
  - A server repeats a small call within 25 ms, up to eight times for each answer that it has had.
  - The store counts requests, so while most are refused, a scan reads up to 8 MiB at a time.
  - On a slow store, reads of the index starved each other too: 34,000 of 36,000 were refused. A server polled ten times a second, and each poll retried by itself.
    A refused read now leaves that to a later one, and polls slow to two a second.

  Each server took a depth-1 clone of 30 MB, with 60 reads a second for each prefix. Each figure is one run, on four cores. The last row is from a draft.

  | | clones failed, before | after | pushes failed, before | after | slowest push, s: before | after |
  |---|--:|--:|--:|--:|--:|--:|
  | 40 processes with no peers; 20 pushes | 8, 8 | 0 | 2, 3 | 0 | 23, 22 | 8 |
  | the same, with reads of 150 ms and writes of 450 | 14, 10 | 0 | 10, 13 | 0 | 21, 19 | 9 |
  | 13 of 40 start at once and clone, with 100 more packs; 60 pushes | 7, 7 | 0 | 0, 0 | 0 | 7, 7 | 3 |
  | 30 of 90 start at once, 8 MB and 150 reads a second; 60 pushes | | 0 | | 0 | | 4 |
  | 100 with no peers, 12 MB and 150 reads a second; 20 pushes | | 0 | | 0 | | 9 |

  The lone clone at 70% took 0.7 to 2.4 s.
- **What an independent check found:** One key that was always refused failed all other cold reads of its repository. Its retries widened the gap, and it kept the head of the line.
  A refused read now goes to the back, and up to four such keys are paced apart. With more, other reads wait about a second for each: `TestKeysThatAreAlwaysRefusedHoldUpNoOther`.
- **Not chosen:** A window that halves at each refusal. A server cannot tell a limit that its fleet has reached from a steady share of refusals, and at a steady share such a window closes.
  So the store still refuses most attempts of a fleet that is at its limit.
- **Still open:** [The log's own reads can exceed the limit.](../open/large-fleet-without-peers.md) With 100 processes, no peers and 60 reads a second, one push a second needs more than that. In one run of a draft nothing failed, but pushes took up to 49 s. In another, one push and two clones failed.
  Those clones probably gave up after 9 s without an answer, which is now a minute.
- **Cost:** While the store refuses a steady 70%, a server gets about five reads of a repository's packs a second for all its fetches, and one at 80%.
  So 100 clients that each read one cold file, beside a clone, took up to 41 s, where they had taken 19. The clone took 50 s, and had not ended in 100. At 85% a clone of over 150 MB had not ended in 100 s.
  If it refuses all of one repository's, a fetch fails after about a minute, in place of 9 s.
- **Test:** `TestBlocksOfAFleetWithoutPeersLeaveAPushItsReads`, `TestRequestDoesNotWaitBehindAllOfAnothersReads`, `TestLoneScanOfAStoreThatRefusesMostTakesFewReads` and `TestThrottledReadWaitsLongButNotForEver` in `blocks`;
  `TestThrottledReadsThatALaterOneServesDoNotMultiply` in `confirm`. The first replaces an expected failure that wanted under 30% of all attempts refused, as a stand-in for the log's odds. That figure is not met.
