# Where the time goes at full size

Topic: storage and the cluster.

2027-01-10. [The first run of format 9](full-size-of-format-9.md) had a loop of 247 ms at the median and 1,302 at p99, and could not say where that time went.

## The question

On 400 servers with 30 GB, 2 million refs and 3 million idle repositories, which phases hold a loop, and is it computing, sending or waiting in them? Do the changes for cold servers, and for servers with no peers, hold on real links?
One machine cannot answer that. Its memory holds neither 400 servers nor their caches, and the simulated fleet passed both cases that the real one failed.
The data is loaded on the stores and six servers. The other machines are held only while a run lasts.

A second question needs links of its own too: do 20,000 pushes a second, and three times the peak, still leave outcomes unknown on separate machines?

## The answer

At full size, for 16 minutes, **the loop took 213 ms at the median and 731 at p99, and nothing failed.** The targets are 145 and 240, and the last run had 247 and 1,302.
The machines are two thirds idle. The median is waits in series, for the store and the client's round trips. The tail is mostly a server that reads blocks of old packs from its peers, one after another.

## The rig

Ten stores, 40 machines of ten servers in three zones, 14 shards and a checker, about 3 ms apart under load. Servers had TLS, four processors, `--cache-limit 2GiB --memory 2560MiB`, an access log, and otherwise the defaults. That cache is a fifteenth of the repository.
Servers were drawn evenly, and unusual clients were left out unless a row says so. Of the 3 million idle repositories, 1,351 were refused with 503 as they were made. Every row is one run.

- The rig is kinder than last time. The log has a store to itself, the fronts share more, and the 40 machines of the later runs were chosen from 45, for little withheld time. So not all of the gain is Kedge's.
- In the long run the hosts withheld 2.6% of the median machine, and 9% of the worst. The lab marked some shards' links as limiting, so by the project's rule this is no clean result.
- A build of the day before made the bucket. We marked its one-off search for old forks as done, as a new bucket now is.
- It all took 944 core-hours. About 160 of those were wasted, while machines stood idle.

## The table

The long run, on 947b618f, with real Git, the recorder, cold clones and a `gc` beside it. `kedge-lab phases` made the servers' rows from every third line of 39 machines' access logs. Times are in ms, and large requests are left out of those rows.

**The limit is about 155 ms,** for this protocol on this rig. That is five reads of the index at 13, a swap and a half at 35, one hop to the committer at 3, and twelve round trips of the client at 3. So the median is 1.4 times the limit, and the p99 4.7 times. With `--own-connections` it would be about 125.

| step | limit | half had ended | 90% | 99% | the last | the fastest 90% spent, on average | the slowest 1% |
|---|--:|--:|--:|--:|--:|---|---|
| **the loop,** as the client saw it | 155 | **213** | 379 | **731** | 4,548 | | |
| push: the redirect | 13 | 15 | 27 | 63 | 401 | 15 waiting for the index | 93 of 96, likewise |
| push: the listing | 13 | 16 | 33 | 93 | 1,076 | 16 waiting for the index, 1 computing | 88 for the log, 49 for files, 11 computing |
| push: the post | 69 | 89 | 157 | 333 | 1,943 | 80 waiting for the log, 6 for files, 3 computing | 267 for the log, **169 for files,** 15 computing |
| · confirming | 13 | 12 | 23 | 57 | 262 | 11 | 27 |
| · checking | 0 | 3 | 35 | 146 | 1,781 | 9 | 182 |
| · to the committer and back | 3 | 4 | 10 | 27 | 215 | 5 | 23 |
| · behind the previous swap | 18 | 23 | 42 | 100 | 311 | 22 | 80 |
| · the swap | 35 | 37 | 54 | 110 | 284 | 39 | 90 |
| · applying it here | 0 | 0.4 | 12 | 38 | 869 | 3 | 33 |
| fetch: the listing | 13 | 17 | 32 | 86 | 853 | 17 waiting for the index, 1 computing | 100 for the log, 18 for files, 11 computing |
| fetch: the pack | 13 | 22 | 69 | 216 | 4,011 | 18 waiting for the index, 5 for files, 3 computing | **316 for files,** 45 for the log, 20 computing |
| the rest of the median: handshakes, challenges and the client | 36 | 54 | | | | | |

| of the machines | half | 90% | the last |
|---|--:|--:|--:|
| a push's post: its median, ms | 89 | 92 | 99 |
| and its p99 | 322 | 376 | 702 |
| computing, % of 8 cores | 30 | 35 | 52 |
| waiting for the disk, % | 0 | 0 | 0 |
| sending, MB a second, of about 240 | 47 | 68 | 101 |
| receiving | 22 | 45 | 74 |

**Why the last were last.** Mostly more work in series: a server that answers one request a second has few blocks of the history, and each step along a chain of deltas is a call to a peer. Then the bursts, which come every ten seconds: the slowest requests ended in those seconds, when reads go through peers and swaps take longer.
Least, a slower machine: one of 39 had 12 to 16% of the slowest requests. No fault was struck, and no server logged a warning.

## Before and after each change

| build | data | seconds | loop p50 | p99 | failed | from peers, GB a second | what its tail was |
|---|---|--:|--:|--:|--:|--:|---|
| 2a352cbe, before | 6 GB, 2 million refs | 90 | 217 | 656 | 0 | 3.3 | Files from peers, behind every server's background copy: 358 of the slowest fetches' 457 ms. |
| b8b508fc, with [no copy](../decisions/demand-decides-what-is-read.md) and [fewer hops](../decisions/a-request-waits-for-few-machines.md) | full size | 90 | 219 | **1,605** | 1 | 0.8 | Serial reads, which the copy had spared. A large fetch searched for copies for up to 30 s. Three hosts withheld up to 60%. |
| 947b618f, with that search bounded and [the snapshot pack first](../decisions/reads-of-ci.md) | full size | 90 | 201 | 570 | 0 | 0.6 | Serial reads, fewer. |
| the same, with all that goes beside it | full size | 960 | 213 | 731 | 0 | | See above. |

Each step has several changes and other hosts, so these do not say what each change gains by itself. The linked entries do, in counts.

## The other targets

| | measured | target | last time |
|---|---|---|---|
| full clones | All 16 began within 0.15 s, and were sound. The first had 28,385 MB when the run ended, so **none ended in it.** In a short run one ended whole, with 28,554 MB in 320 s. | 1 s, and whole | none ended |
| a cold clone of an idle repository: p50; p99 | 78; **226** | 100 | 80; 320 |
| storage requests, an hour | **$4.63,** in the run of 90 s. Reads of the index alone are $2.60. | $3.30 | $5.45 |
| `gc` in the midst | 103 s. The median second's p99 was 391 ms, against 403 before. | | 111 s |
| real Git's loop: p50; p99 | 1.2 s; 4.6 | | 1.3; 6.4 |
| with the unusual reads, for 60 s | Nothing failed, and the loop took 226 and 996. `--deepen=50` took 6.2 s at the median, and 17 at worst. | | 20 s, and timeouts |
| the committer is paused for 20 s | The other servers' slowest post or fetch took 1.3 s. Loops through the paused one waited for it, and the lab counted them, since we struck 3 s early. | normal in 5 s | 2 to 3 s, for 6 s |
| a zone loses power | The others' p99 for a post or fetch was 168 ms, against 157 before. All 270 failures were broken connections, in the seconds of the cut. | | likewise |
| it returns with empty disks | The others' p99 was 300 ms. **Through the returning servers loops took up to 9 s, for 15 s;** the lab does not wait for `/readyz`. | normal in 5 s | 19 s, through the others |
| all restart with empty disks, a tenth every 13 s | **Three depth-1 clones timed out, and the p99 reached 25 s.** It was mostly under 1 s until four tenths had restarted. Not traced. | none fails | 11 timeouts; 26 s |
| 300 servers with no peers, on b8b508fc | None failed. A push took 527 ms, and **8.9 s at p99;** about 1 s after the first 15. | 1 s | 60% failed |

Restarted servers ran 11b09eb6. An earlier round of faults, on b8b508fc, had six timeouts of large fetches, and we stopped its servers before its last requests had ended.
The recorder had no violation in 272,372 operations beside the long run, or in 36,356 beside the pause and the zone. It did not run beside the restarts, or with no peers.

## Thousands of pushes

11b09eb6, on six more stores, eight shards, and 18 servers of 8 cores with `--own-connections`, of which two only follow. Hosts withheld up to 37% of a server for 5 s at a time, and 55% of a shard.

| offered a second | accepted | | target | last time, on 13 servers |
|---|--:|---|---|---|
| 20,000 small, for ten minutes | **18,964** | p50 245 ms; 5% refused; **950 unknown,** from a stall at 6 minutes in which two stores lost 27 and 41% of their processors; 3,841 fetches timed out in the last 100 s, not traced | all; p99 300 | 17,269; 2,490 unknown |
| 15,200 of 12 KB, straight after that | **9,482** | None unknown. It rose from 6,060 to 13,558. We suspect the upkeep of the first repository. | all | 13,200 |
| the same, on restarted servers | **13,070,** for 80 s | Then no swap was made, and **532,074 outcomes were unknown.** The stores of data began with 6 to 9 GB free, so we infer that they were full. Their logs were not fetched. | | |
| a follower, for each push | **50 to 125 µs** | | 25 | 47 to 103 |
| 37,200, on four servers, for two minutes | **about 8,200** | None unknown, and normal in 2 s. Refusals' p99 was 15 to 600 ms. | 90% of the peak; 50 ms | 9,740 |

Offered 12,400, those four took about 9,000, so the overload kept nine tenths of that. But they used only 4.6 of 8 cores, and four others took 12,430 last time. **The new credits may have lowered the peak;** so may the hosts, or the two earlier repositories' upkeep. We did not tell them apart.
The recorder had no violation beside the second and last rows. It failed to start beside the first. "Together" was not run again, so its 12% of checkouts that timed out stand.

## What stands in the way

- **The median:** five confirming reads and twelve round trips. Two of the reads go with `--own-connections`. Dropping the redirect's read was tried, and refused honest pushes.
- **The tail:** chains of deltas across old packs, read by blocks of 256 KiB. It needs a peer that returns whole objects, or routing that sends a repository's requests to few servers.
- **Cost:** each request reads the index itself. Sharing reads through peers is cheaper, and adds about 10 ms to each.
- **Rates:** [folds rewrite every byte, and the profile of a push is flat](../decisions/what-an-overload-costs.md).
