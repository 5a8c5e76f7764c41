# A server with no peers announces at once, and reads less

Topic: the log.

## The problem

At [full size](../measurements/full-size.md), 300 servers that reached no peer failed one request in eight. They read 1.5 GB a second under the prefix that also has the log's records.
And on a slow store such a server's push took five or six writes in turn, of its 12 s.

The floor for a push is a marker, half a swap's wait and a swap. For reads, each server needs each small push once, which is 0.6 MB a second, or 190 for the fleet, and the blocks of its own answers.

`lab/fleet` now refuses reads beyond a prefix's limit, and counts requests and bytes by the kind of file. All figures here are from it, on the fake clock.

## What changed

**It announces beside its own first attempt,** unless it is in the lead, where it used to wait until it had lost. That costs a write and a deletion when it has no rival.
**On a slow store the index carries a crowd's record,** since the swaps are far enough apart by themselves.

These are the unknown outcomes among about 250 pushes, while writes suddenly take 2 or 3 s longer for 40 s (`-peerless -story slow -pushes 5`). Each figure is a run.

| | 4 servers, 2 s | 3 s | 16 servers, 2 s | 3 s |
|---|---|---|---|---|
| before | 0, 0, 0 | 10, 6, 13 | 23, 13, 5 | 35, 41, 78 |
| announcing at once | 0, 0, 0 | 0, 0, 4 | 0, 0, 0 | 13, 34, 45 |
| and carrying | 0, 0, 0 | 0, 0, 5 | 9, 0, 0 | 6, 13, 36 |

In 20 more runs of 16 servers at 2 s, two had unknown outcomes: 5 and 1. The 5 were sent just as the store turned slow, when the committer's swaps time out and all the others race.
Letting one write raise the estimate to 3 s, or yielding again after one swap, each about halved the count at 3 s. We kept neither, since one held-up write would then slow a healthy store.

**It builds no copy in the background, and reads up to 4 MiB at a time,** where a stripe of 1 MiB only served to spread owners.

These are 300 servers at the reference load for 12 s, with a tree of 25,000 files and 130 MiB of large blobs, once each. Nothing failed. The servers had made one fetch each before the run.

| | before | after |
|---|--:|--:|
| reads of packs a second; MB | 1,483; 769 | 790; 323 |
| of the snapshot pack | 236; 238 | 82; 283 |
| of records | 1,286; 190 | 1,319; 199 |
| of the index | 2,300 | 2,266 |
| the prefix with the most reads in one second | packs and records, 5,008 | the index, 4,863 |
| push p50; p99, ms | 454; 643 | 395; 599 |
| the median server's p99; the slowest's | 578; 804 | 513; 780 |
| fetch p99 | 158 | 203 |

The second run also had 13,087 reads refused, and the first none. That count included setting up, so we do not know when.

With credits and thin records in the build too (563d3fff), 200 servers with a small tree failed nothing in 22 s. The push p99 was 486 ms: 473 on the median server, and 536 on the slowest.
When a third of 90 such servers were killed, and returned with empty disks, no other failed a request. Their small loops' p99 went from 430 ms to 856 and 636, and then back.

## What lost

**An index that carries the last seconds of records,** so that one read brings a server up to date. It is built in 6a459a4d, for committers with no peers.

| 100 servers, once each | reads of records a second | MB a second from the index | push p99, ms | failed |
|---|--:|--:|--:|--:|
| the reference load; nothing kept | 2,192 | 2.5 | 387 | 0 |
| 496 KiB kept | 3 | **558** | 383 | 0 |
| 3 pushes a second, and 100 reads a second for each prefix; nothing kept | 98 | 0.0 | infinite | 46 |
| 32 KiB kept | 97 | 0.7 | infinite | 46 |

It does end the reads of records, but moves their bytes to one key, which no cache can share and a store cannot spread. Reading only the newest part would still leave 190 MB a second for 300 servers,
and three times that in a burst. At a low rate it gains nothing, since a server that gets a request every 30 s is always beyond what is kept.
It may win once a crowd's records have only entries, and their packs are read on demand. We did not try that.

**Packs under another prefix** was not built. Over a hundred places take a repository's files to lie under one, and a cold server's push waits for blocks of packs as much as for records.
Reads of blocks [already give way to the log's](../bugs/fixed/blocks-starve-the-log.md) when the store throttles.

So [the limit on reading records](../bugs/open/large-fleet-without-peers.md) stays.
