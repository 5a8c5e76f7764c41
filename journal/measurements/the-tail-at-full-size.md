# The tail at full size

Topic: storage and the cluster.

2027-01-10. [The last run](where-the-time-goes.md) had a loop of 213 ms at the median and 731 at p99, and a rolling restart took that to 25 s.

## The question

On 400 servers with 30 GB, 2 million refs and 3 million idle repositories, what does each of the changes for the tail gain by itself, beside 81d06a91 on the same machines? What holds requests during a rolling restart?
One machine cannot answer that: it holds neither 400 servers nor their caches, it has no links to fill, and the restart's 25 s did not show on 24 processes or 400 simulated servers.
The data is loaded on the stores and six servers. The other machines are held only while runs last.

While they are held: what fails at three times the peak, on a store of which part is full, with 300 servers that reach no peer, and with checkouts beside 6,000 pushes a second?

## The answer

**The targets are missed, and this rig could not have shown them met.** Its hosts withheld 18% of the median machine's processors, where last time they withheld 2.6%. 81d06a91 itself had a loop of 347 ms at the median and 2,207 at p99, against its 213 and 731 then. By the project's rule no run here is a clean result.

Where variants took turns on the same servers, [the keepers](../decisions/keepers.md) cut a post's wait for files from 345 ms to 89 at p99, and a loop by about 28 ms at the median and 160 at p99. Bounds on long answers, and direct reads in a burst, gained nothing and are removed.
In its own run the new build had **308 and 2,414,** so its tail was no better there. Its rolling restart was **worse** than 81d06a91's, and we could not tell the hosts' part in that from ours.
The worst find is that [a slow store draws a storm](../bugs/fixed/slow-store-draws-a-storm.md), which wrecked three runs.

## The rig

As [last time](where-the-time-goes.md#the-rig), but that the nine stores of data had four cores. 81d06a91 loaded the bucket, in 36 minutes, and its first `gc` took 254 s. Of 3,090,000 creations of idle repositories, 86,000 failed.
The 40 machines of servers were the quietest of 48 in a test of 20 s, which said little about the next hour. Five more that we tried later lost 7 to 41%.

| run | build | level | servers | seconds | what became of it |
|---|---|--:|--:|--:|---|
| a rolling restart | 81d06a91 | 9 | 400 | 240 | |
| before | 81d06a91 | 9 | 400 | 600 | |
| the switches | 99a39108 | 9 | 400 | 1,200 | A storm began at 870 s. We use 110 to 868. |
| overload, and a full store | the same, all on | 9 | 400 | 130 | A storm began at 25 s. |
| no peers | the same | 9 | 300 | 60 | |
| after, a first try | 06aff1e8 | 10 | 400 | | A storm began 13 s in, as the log's store lost 30 to 48%. We noticed after nine minutes, and gave up. Its clients' figures are lost. |
| after, then a restart and a zone's return | 06aff1e8 | 10 | 380 | 500 + 240 | The log's store had moved to a quieter machine. Two machines' fronts did not follow, and were left out. |

**So no run of the new build lasted 15 minutes,** and no full clone had time to end. In the last run the lab also asked every server for its readiness throughout, 56 times a second, as it did not in the run before.
The build that was kept differs from 06aff1e8 in [one rule of the keepers](../decisions/keepers.md#a-new-repack-is-left-to-settle), which was not run here.
It all took 970 core-hours. About 220 were wasted: on the first try, on ten minutes of waiting for those two machines, and on a run against a dead store.

## The table

Both runs had real Git, full clones, the recorder, cold clones and a `gc` beside them. The servers' rows are from every second line of the access logs, without large requests. Each cell is 81d06a91, and then **06aff1e8.** Times are in ms.

The limit is about 155 ms, [counted as before](where-the-time-goes.md#the-table). With today's reads of 16 ms, swaps of 40 and hops of 8 it would be about 245, so the median is 1.3 times what these hosts allow.

| step | half had ended | 90% | 99% | the fastest 90% spent, on average | the slowest 1% |
|---|--:|--:|--:|---|---|
| **the loop** | 347; **308** | 808; **761** | 2,207; **2,414** | | |
| push: the redirect | 17; **17** | 40; **44** | 131; **195** | the log 18; **18** | the log 238; **341** |
| push: the listing | 19; **20** | 52; **59** | 237; **339** | the log 19; **20** | the log 314; **688,** files 220; **86** |
| push: the post | 114; **107** | 250; **222** | 703; **754** | the log 103; **97,** files 11; **9,** computing 4; **5** | the log 373; **861,** files 851; **445** |
| · to the committer and back | 9; **8** | 25; **25** | 71; **98** | | |
| · behind the previous swap | 26; **25** | 51; **47** | 130; **103** | | |
| · the swap | 41; **40** | 63; **58** | 135; **110** | | |
| · applying it here | 2; **2** | 27; **29** | 134; **250** | | |
| fetch: the listing | 19; **19** | 50; **54** | 193; **273** | the log 20; **21** | the log 336; **611** |
| fetch: the pack | 26; **20** | 133; **74** | 672; **365** | the log 22; **13,** files 9; **7,** computing 4; **5** | the log 133; **265,** files 1,256; **497** |

| of the machines | half | 90% | the last |
|---|--:|--:|--:|
| a post's p99, ms | 656; **434** | 974; **927** | 1,821; **3,894** |
| a pack's p99, ms | 554; **197** | 1,063; **429** | 1,862; **1,989** |
| computing, % of 8 cores | 27; **35** | 31; **41** | 38; **54** |
| withheld by the host, % | 18; **18** | 36; **33** | 49; **57** |
| waiting for the disk, % | 0; **0** | 0; **0** | 0; **0** |
| sending, MB a second | 42; **48** | 64; **69** | 74; **72** |

The second figures of the machines' use include the restart.

**Why the last were last.** Before, it was more work in series: blocks from peers. After, it is slower machines. One whose host withheld 57% had most of the requests over 2 s, and they waited for the log. A loop uses two machines of 38, so one such machine is in 5% of loops, and sets the p99 by itself.

## What each change gains by itself

The running servers changed their switches together every 10 s, so each turn had one burst. Half the turns followed a factorial design, which gives each switch about 46,000 loops with it and as many without.
Switches that do nothing for the loop moved its p99 by up to 200 ms, and its p90 by 50. So only the keepers' gain in the loop is sure, and that at the median and p90. A turn inherits the caches of the one before.

| switch | loop p50/p90/p99 without | with | the part that it should change | kept |
|---|---|---|---|---|
| 1. no needless have | 273/559/1,122 | 276/582/1,239 | a pack's p90 for files: 67 to 56 | yes |
| 2. keepers | 290/611/1,264 | **262/527/1,100** | a post's p99 for files: 345 to **89** | yes |
| · their rehearsal of a fetch | 273/548/1,078 | 276/599/1,277 | with keepers, a pack's p99 for files: 228 to 59 | yes |
| 3. [a window for long answers](../decisions/windows.md) | 273/570/1,203 | 276/570/1,144 | depth-1 clones 4% slower | no |
| 4. [direct reads in a burst](../decisions/bursts-read-directly.md) | 276/559/1,111 | 273/582/1,239 | confirming, p99: 85 to 95; $0.30 more an hour | no |
| · three roots, more hedges, or fewer feeds from the committer | 265 to 279 at the median | 273 to 281 | nothing sure | no |
| · reads that nobody waits for are shared | 273/553/1,133 | 276/593/1,252 | $0.32 less an hour | yes |
| · an earlier second read | 270/582/1,239 | 279/559/1,111 | applying, p99: 102 to 80 | yes |
| [a pack beside its read](../decisions/waits-in-series.md) | 276/570/1,191 | 273/570/1,167 | the pack's median: 25 to **20** | yes |

## The targets

| | 81d06a91 | 06aff1e8 | target |
|---|---|---|---|
| the loop: p50; p99 | 347; 2,207 | **308; 2,414** | 180; 400 |
| small loops' p99; in bursts | 2,142; 2,640 | **2,390; 2,666** | 310 |
| failed requests | 3 | **25** | none |
| full clones | sound; none had time to end | likewise; all began within 1 s | each ends whole |
| all restart with empty disks: the loop's p99, by 10 s | up to 3.5 s; none failed | **2.4 s and more; about 1,000 timeouts** | 1 s; none |
| · a small post or pack meanwhile: p50/p90/p99 | 73/205/668 | **92/331/2,268,** or 90/304/1,596 without the worst machine | |
| a zone returns: a small post or pack through it, p99 | not run | **1.0 s,** and 4.9 at most | 1 s for a loop |
| storage requests an hour, once the recorder had ended | $5.65, with ten full clones under way | **$5.96,** for 30 s just after the zone's return | $5 |
| `gc` in the midst | 190 s | not done after 302 s, when the restart cut it off | |
| the recorder | no violation in 163,482 operations | none in 208,743, the restart and the zone included | |

**The two restarts are not alike.** The first had no recorder, real Git, full clones or `gc` beside it. In the second, most requests over 2 s were on the machine that lost 58%: its servers fell up to 30 s behind the log, and stayed in the balancer.
But the other machines were slower too, so [the new priming](../decisions/what-a-restart-waits-for.md) or the keepers may have made a restart worse. Nothing here shows that they made it better. The slower `gc` is not explained either.

Without full clones, 81d06a91 cost $4.20 to $4.50 an hour. The turns with no switch cost $5.79, so the kept ones should give about $5.20 at level 10, which polls less. That was not measured.

## At the limits

| load | machines | what happened | bug |
|---|---|---|---|
| 750 pushes a second, and then 2,250, with no clones | 400 servers | For 15 s nothing failed, and a loop took 500 ms. Then the log's store, which had lost 40%, ran out of descriptors. Nearly all failed until the run ended, a minute after the overload. | [the storm](../bugs/fixed/slow-store-draws-a-storm.md) |
| 12,400 pushes a second, and then 37,200 for two minutes | 4 servers | About 7,000 were accepted, and then 6,000. The rate was back within 10 s. One shard ran out of descriptors, and had all 59 unknown outcomes. The recorder had no violation. | [overload](../bugs/open/overload-slows-the-committer.md) |
| 12,400 a second for 30 s | 4 others | 81d06a91 took 10,010, and format 10 took 10,250. | |
| one of two stores of data fills its disk, and so dies | 4 servers | For 18 s no push was refused, and all 18,157 ended unknown. A quota on one of nine stores was hidden by the storm. | [part of the store](../bugs/fixed/part-of-the-store-is-full.md) |
| the reference load, with no peers | 300 servers | **About 80% of pushes failed,** and every depth-1 clone. Last time none did. | [no peers](../bugs/open/large-fleet-without-peers.md) |
| 6,000 pushes and 75 sparse checkouts a second | 13 servers | **95% of checkouts timed out,** and 3.5% of pushes were refused. The run began before the import had its snapshot pack. [That is mended](../decisions/trees-first.md), but was not run again here. | [long requests](../bugs/open/overload-of-long-requests-finishes-few.md) |

The rows with 4 and 13 servers ran ce6ac7a0's behaviour. No answer was wrong in any run.

## On eight servers

On one machine, with `--own-connections`, in turn with 81d06a91. In the first three pairs the host withheld processors from three runs.

| build | loop p50, ms | p99 | peak heap, MiB |
|---|---|---|---|
| 81d06a91 | 107, 97, 130 | 532, 152, 901 | 1,452, 1,412, 2,033 |
| 06aff1e8 | 99, 98, 124 | 155, 155, 2,693 | 1,742, 2,310, 2,132 |
| 81d06a91 | 95, 97, 97, 95 | 146, 137, 143, 135 | 1,564, 1,597, 1,119, 1,583 |
| efe04fda | 97, 97, 97, 97 | 150, 136, 137, 142 | 2,089, 2,550, 2,955, 1,989 |

The loop is as fast, within the histogram's step or two of 1%. Storage requests are 4% more. **The peak heap is about half as large again,** which we did not trace.

## What stands in the way

- **The hosts.** A hop took 8 ms and not 3. No change of ours can be judged at p99 until a run has quiet ones.
- **One slow machine sets the p99.** Its servers pass `/readyz` while they are far behind the log.
- **The median** is [five reads of the index that must be in series](../decisions/waits-in-series.md), a swap and a half, and twelve round trips.
- **Large loops** are 1% of all, and their upload and the client's reading add 114 ms.
- **Cost:** reads of the index are $2.79 an hour, and full clones, by difference, about $1.20.

## Wrong guesses

- That queues on links, and reads through one root, held the tail. Both came from simulations. Here neither remedy showed.
- That a short test finds quiet hosts.
- That a run which had begun well could be left alone. Watch the log's store for its first minute.
