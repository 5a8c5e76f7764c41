# A server's own demand decides what it reads

Topic: storage and the cluster.

2027-01-10. On [400 servers](../measurements/full-size-of-format-9.md) each took in 2 to 8 MB a second from its peers, for under one fetch a second. Requests then waited behind that for the blocks that they did need.
Every figure here is of one run. The simulated fleet computes in no time, and its history had 100,000 files and 60,000 commits of real shape, in only five packs.

## What the bytes were

Twenty simulated servers had the reference load with no clones, for 60 s after 30. Sixteen of them each had the requests of one in 400 (`-light`).

| KB a second, for each of those | before | with no copy, and no fold read ahead |
|---|--:|--:|
| the background copy | 3,252 | 0 |
| read ahead | 411 | 453 |
| blocks that a request awaited | 419 | 828 |
| for peers, and whole small files | 249 | 203 |
| all | 4,331 | 1,484 |

**It was the copy.** Folds were 322 of the 411: their 5.5 MB a second is mostly large blobs, which nobody read ahead.
What was read ahead afterwards was mostly random misses that were taken for scans, because the block before happened to be here. That block must now have been used in the last two seconds.

## The decision

- **Among over 16 replicas, one with under 8 requests a second copies only the packs' hash tables,** and reads no repacked pack whole. The least busy of 8 servers has about 40. Smaller clusters are as they were.
- **A short read for which someone waits goes to the bucket too** once its peer is overdue, after about 60 ms. Hundreds may wait for one peer, so each server has an allowance of 1 MiB a second.
- **Long reads have a lane of their own.** In a zone of over 8, that lane and the one for reading ahead begin at an eighth of their width. They halve when a read takes twice as long as a peer may, and double when one is prompt.
- **One stuck owner no longer sends all of a server's reads to the bucket,** while other owners answer.
- **A new server of a large fleet opens the busy repositories before it is ready.**

## What each gained

Thirty simulated servers on three links had 38 pushes a second, with clones. The store had one link. A zone of ten was killed, and came back with empty disks 10 s later.

| | p99 of loops through the others, ms | of all loops | waited for packs and snapshots, ms a second for each server |
|---|--:|--:|--:|
| none of the first three | 1,512 | 2,229 | 140 |
| all but the rule on demand | 800 | 1,809 | 104 |
| all but the narrowing | 496 | 1,089 | 46 |
| all but the second read | 293 | 537 | 42 |
| all three | 458 | 682 | 35 |

Each run has under 900 loops through the others, so differences of 200 ms are noise. **The second read showed no gain** there, or with machines that stall by up to 10 ms. No peer is stuck in those stories, and only its own tests show it.
On 400 real servers it read 16 MB a second from the bucket. The fourth change was not measured by itself. With the fifth, the same story in a shorter run, with other changes too, had a p99 of 472 ms for all loops.

## What doing without a copy costs

Eleven simulated servers had half the load, and nine of them the requests of one in the full fleet. Each had the snapshot pack. The primary's own reads are left out.

| | waits a second, for each | ms a second | KB a second |
|---|--:|--:|--:|
| no copy | 1.28 | 9.4 | 910 |
| and the snapshot pack is asked first | 0.86 | 6.7 | 713 |
| and folds are read whole | 0.80 | 7.3 | 801 |
| the whole copy, and folds | 0.30 | 1.6 | 2,371 |

So a copy does spare waits, once it is complete and until the next merge replaces it. A slow one would fill the cache no faster than the misses do.

## The first real run was worse

With no copy at all, 400 real servers took in 0.8 GB a second. An earlier run with copies, on a fifth of the data, had 3.3. But the loop's p99 was **1,605 ms,** against 655 in that run, and a push's check took 98 ms at p90, against 35.
Three machines whose hosts withheld processors had most of the slowest requests. The access logs showed two causes that were ours:

- **Fetches of one large file planned for 10 to 29 s.** The search for [copies that the client has](fetch-sizes.md) may read two bytes of trees for each that it could save. Its bound on waits counted only entries, and not the blocks of indexes or of the snapshot pack.
  Once those entries came from the snapshot pack, nothing bounded it. It now reads two trees that are not here, and one more for each 2 MiB at stake. Its test's fetch made 37 reads, and now makes 16 at most. So a cold server sends a file that the client has under another name more often.
- **We take the slow checks for the filters' false hits.** One lookup in 250 passes each pack's filter, and a push looks for each new object in dozens of packs, in turn. The copy had kept the hash tables for that. Now that is all that it keeps, at 6 bytes an object.
  This is inferred: five packs cannot show it.

When a zone returned, the slow requests were those of the returning servers. They took 2.5 s to open the replica, and over a second more for their first lookups. Hence the fifth change.

## The second real run

With those changes, and others made meanwhile, the loop took 201 ms at the median and **570 at p99.** Large loops' p99 fell from 14 s to 884 ms, and nothing failed. Servers took in 0.6 GB a second, of which requests awaited a quarter.
About a quarter of small fetches and pushes still wait for a block: 7 to 34 ms at p90, and 80 to 180 at p99, in each 10 s. One small fetch waited 7 s, and one push 3.

We did not trace those two, since the access log has the time that a request waited and not its number of reads. In the simulated fleet what remains is a version that the snapshot pack lacks, whose chain of deltas can only be read link by link, and the snapshot pack's newest layers.
A link can cost a block of rows and one of entries. Cutting that needs a stored list of a chain's blocks, or a peer that has the pack and returns the whole object. Neither fitted before the format froze.

## Wrong guesses

- That reading folds ahead was much of the bytes.
- That urgent reads queue behind bulk on one connection. Each stream has its own; they shared a lane's limit, and the link.
- Our first simulated runs with clones had a p99 of over a second with either build. A simulated socket took a whole clone at once, and that held its link for 400 ms. It now has a window.
- That the bound on a search's waits counted its waits.

## Not done

- A read of a few bytes still brings 256 KiB.
- After a merge, the blocks of its inputs are of no use, and every server misses together.
- Every server reads each checkpoint's manifest whole: 20 MB a second in all.
