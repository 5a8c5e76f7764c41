# The monorepo's memory at three sizes, and the targets that stay missed

Topic: upkeep.

2027-01-10. This follows [the earlier three sizes](monorepo-at-three-sizes.md) and [the work on CI's reads](../decisions/reads-of-ci.md). The build is 8351b985.
`kedge-lab cold --gc`, with 100,000 files, `--cache-limit 310MiB --memory 2560MiB`, and S3's latency and limits. Single runs on four cores of an overloaded machine, so no time here is a result. **The largest is a ninth of the customer's size.**
The lab's new servers know of a peer and cannot reach it, so they [read whole stripes](../decisions/lone-servers-on-real-history.md).

## Memory and the cache folder

| the first request to a new server: peak `RssAnon`; folder, MB | 6,667 commits, 0.4 GB | 20,001, 1.0 GB | 60,000, 2.8 GB |
|---|---|---|---|
| push and fetch | 58; 37 | 69; 48 | 69; 40 |
| depth-1 clone | 157; 127 | 171; 139 | 174; 141 |
| full clone | 74; 15 | 101; 15 | 173; 26 |
| `--deepen=50` | 535; 204 | 634; 204 | 1,085; 208 |
| `gc`; the last had nothing left to do | 388; 176 | 675; 235 | 215; 203 |

The figures include garbage, since the collector runs seldom while the budget is far off. None grows faster than the history, and no folder passed its limit of 325 MB.

**One did in another run.** With a limit of 419 MB, on 4.2 GB that were partly unsealed, the folder reached 462 to 554 MB during each server's second full clone, and two first ones. The server's memory had by then risen from 300 MB to 950.
So we think that it had begun upkeep, whose temporary files evicted no blocks. We did not trace it.

## The targets that stay missed

| | target | measured | bottleneck |
|---|---|---|---|
| a full clone's speed | 800 MB/s | about 595, from 440 on the same rig | 3.1 processor seconds for each GB: SHA-256 of each block, SHA-1 of the pack, and the copies of two connections. That run's first byte and unsealed end count too. Neither the hash nor the window alone was the limit, and we did not find the next one. |
| a first push and fetch | 0.5 s; 30 MB | At 60,000 commits 0.38 s and 17 MB, and with no peers 0.64 s and 43 MB. At 300,000 it was 0.6 to 1.1 s and 40 MB, and was not run again. | About 20 reads in turn: the state, the refs, every pack's tail, a bucket and a row for each base, and then the snapshot pack's head, slots, ids, rows and entries, a layer at a time. The tails grow with the objects. |
| the first `gc` after an import | 3 minutes | 206 s on a cluster, with 2 million refs and only 6 GB | Each pack of old refs is read and written again, to be given its graph. So it grows with the refs. |
| the cache folder | never above the limit | up to 1.3 times 419 MB, and earlier 1.7 times 614 MiB | upkeep's temporary files, in a cache of under about 1 GiB |

The loop's p99 beside `gc` and beside four full clones was not measured again. It was 1.02 to 1.19 and 1.00 to 1.04 times its own, on a fifth of the size.
