# What is in the tail on 400 servers

Topic: storage and the cluster (open).

2027-01-05. Open: the p99 is still 1.7 times that of 8 servers, and nothing here was kept. [A simulation](full-size-rehearsal.md) has since found the waves of blocks.

## Runs so far

All are on [the same kind of machines and load](fleet.md#the-busy-repository).

| build | seconds | 8 servers: loop p50 and p99, ms | 400 servers |
|---|---|---|---|
| `deb1634`, with whole replicas | 30 | | 201, 364 |
| `7896fea`, twice | 30 | 150, 376; 183, 343 | 203, 543; 199, 458 |
| `77f7c48`, which read no pack ahead | 30 | 149, 250 | 195, 496 |
| `77f7c48` | 600 | | 193, 491 |
| `9b196bc`, with [folded objects](../decisions/folded-objects.md) | 40 and 90 | 158, 293 | 199, 501 |

No request failed in any. In the ten minutes, the slowest of 134,972 loops took 1.3 s.

## Suspects

100 servers on ten machines have the same tail, at a quarter of the price. We gave them the share of direct reads that 400 have, and timed each step in a throwaway build. Each row is one run of 20 s, as seen by
two load machines. The first two rows are of a build about 20 minutes older than the others.

| | loop p50, ms | loop p99, ms |
|---|---|---|
| as it is | 187, 182 | 423, 496 |
| a large push is read straight from the bucket, not through two owners | 197, 197 | 516, 482 |
| no fold is read ahead | 182, 178 | 432, 419 |
| every server reads the index for itself | 160, 158 | 432, 403 |

- **Shared reads of the index are the median's difference.** One takes 20 ms through two peers, against 12 from the bucket, and a loop makes four. Their p99 is 37 ms, so they are not the tail.
- **Forwarding is not.** A verdict took 56 ms at the median, and 102 to 133 at p99.
- **Nor is the feed.** Ten servers had to ask for a record one to three times in 16 s.
- **New connections** were made 1.6 times a second by each server, and took under 12 ms at p99, without their handshakes, which we did not time.
- **Large loops are over 1% of all, so they set the p99,** and their median grows from 372 to 496 ms. Sparing them the owners gained at most 30 ms of that.
- **Blocks come in waves.** A MiB usually takes 25 ms, but 100 to 220 when all ten servers of a machine read the same new ref table, graph layer or pack. Those share one link, which 400 real machines would not.

We guess that the rest is each server's cold memory and caches, since it handles a fiftieth of the requests. That has not been shown.
