# The figures of format 9, before its last round

Topic: other.

2027-01-10. This is all that the manual's page of performance had before it was shortened. Each figure is from the entry that it links to.

The main job is a *loop*: an agent pushes a commit through one server, and a CI job fetches it through another. It is timed from when the push was due until the fetch ends. *Small* loops leave out the one in a hundred that carries megabytes.
The store is Kedge's stand-in for S3, which takes 30 ms to write and 10 to read, so the median's floor is 75 ms with `--own-connections`, and 95 without. Unless a section says otherwise, the servers, the store and the generator share one machine of 32 cores, with data on a tmpfs.
No run had a wrong answer. Misses are **bold**. The linked entries name the builds. [The lab](../../lab/benchmark.md) describes each load.

## The loop

Eight servers take 250 pushes and 333 reads a second, with views, 100,000 files and 20,000 refs. Build 03936183 ran three times in turn with [the last release and the first version](../measurements/loop-beside-two-builds.md). No request failed.

    kedge-lab bench --start bin/kedge --scale reference --seed 90611 --dir DIR --commits 10000 --refs 20000 --git-loops 0 \
        --full-clone-every 0 --tier reference --warm-up 7s --duration 10s

| with `--own-connections`: median, and range | measured | the last release | target |
|---|---|---|---|
| loop p50, ms | **95** (94–97) | 117 (117–123) | 90 |
| loop p99 | **136** (136–145) | 197 (171–215) | 135 |
| small loops' p99 | 123 (123–136) | 161 (150–164) | |
| server cores | **4.1** (3.6–4.2) | 4.8 (4.5–5.8) | 2.5 |
| storage requests, $ an hour | 2.51 | 2.25 | 3.20 |
| a first push to a new name, p50 | **80** (79–80) | 150 (150–152) | 75 |
| a cold clone of a small repository, p50 | **36** (35–36) | 46 (46–47) | 34 |

With the defaults, behind nginx (`--nginx /usr/sbin/nginx`), build b24316cf's loop took **130** ms at the median (128–133) and **195** at p99 (169–233), on **4.7** cores, for $2.93 an hour. The targets are 102, 145 and 3, and the last release took 145 and 265. A first push took **95** ms and a cold clone 49, for targets of 85 and 50.

| ms; three runs of 6 to 10 s, with `--own-connections` | measured | target |
|---|---|---|
| `--tier fast --quiet`, 5 ms a write and no clones, [in be680f3f](../measurements/loop-of-format-9.md): p50; p99 | **28–30;** 58–74 | 28 |
| real Git's loop beside the reference load: p50; p99 | 314–327; 361–449 | |
| the slowest loop through other servers when the committer is [killed, in an earlier build](../decisions/peer-calls.md); paused | 223–272; **268–383** | 300 |

## A large repository

The repository has 30 GB and 2 million refs, and has been collected. Each read has a new server of 4 cores, with a cache of 3 GB and S3's latency and limits (`kedge-lab cold`). These are [single runs](../measurements/segments-at-30-gb.md).

| | first byte, s | MB sent | MB read |
|---|--:|--:|--:|
| a full clone | 0.42 | 28,547 | 28,588 |
| a blobless clone | 0.41 | 655 | 705 |
| a depth-1 clone | 0.61 | 113 | 182 |
| a fetch from 3,400 commits behind | 0.46 | 195 | 243 |
| a first push and fetch, in all; the targets are 0.5 s and 30 MB | **0.70** | | **83** |

The first `gc` after the import took **292 s** and read **7.2 GB**. A later one that found no garbage took 44 s and read 1.6 GB. After 950,000 refs were deleted, it took 184 s.
[At three fifths of that size,](../measurements/monorepo-at-three-sizes.md) those first bytes took under 1 s just after the import and during `gc` too, and the cache kept within its limit. A full clone ran at **550 to 600** MB/s, for a target of 800.
At a fifth, the loop's p99 beside `gc` or four full clones was at most 1.19 times its p99 alone.

## The full size

400 servers on 40 machines, with 30 GB of history, 2 million refs and 3 million idle repositories, took the same load for 15 minutes. They had TLS, caches of 2 GiB and otherwise the defaults, and were 2 ms apart.
The hosts withheld about one core in eight. [The journal](../measurements/full-size-of-format-9.md) has every run, and [the lab](../../lab/benchmark.md#the-full-size) the commands.

| one run | measured | target |
|---|---|---|
| loop p50; p99, ms | **247; 1,302** | 145; 240 |
| failed requests | **one** depth-1 clone of 7,328 | none |
| full clones, at 35 MB a second | all 15 were arriving, and **none had ended** | each ends |
| `gc` in the midst | 111 s | |
| a cold clone of an idle repository: p50; p99, ms | 80; **320** | 100 |
| storage requests an hour, in a shorter run with no fault check beside it | **$5.45** | $3.30 |

Nothing was lost or stale when a zone lost power, the committer was paused, or all restarted with empty disks. The p99 **did not recover in 5 s.** With no peers and empty disks, 300 servers **failed 60% of pushes.**

## Thousands of pushes a second

`kedge-lab rate --by library`, with 13 servers on separate machines of 8 cores, a tree of 1,000 files and TLS. The hosts withheld up to 3 cores from some.
These are [single runs](../measurements/full-size-of-format-9.md#thousands-of-pushes). GitHub and Enroute publish 7,200 and 7,600.

| offered a second | accepted | target |
|---|---|--:|
| 20,000 small, for ten minutes | **17,269,** with 2,490 outcomes unknown of 12 million | 20,000 |
| 15,200 of 12 KB that do not compress, for 90 s | **13,200** | 15,200 |
| three times the peak of four servers, for two minutes | **78%** of that peak; none unknown | 90% |
| 6,000 small, beside 75 sparse checkouts of a million files | all, after the first 10 s. The loop's p99 was **2.1 s,** and **12% of checkouts timed out.** | 250 ms |
| API commits with idempotency keys, which need `--memory 35GiB` to go on for an hour, [at format 8](../measurements/rates.md) | 5,012 | 5,000 |

A server that only follows reads [290 to 440 bytes](../decisions/bytes-leave-the-log.md) for a push of either size, and its share of the blocks that others need. It spends about **47 µs,** against a target of 25.

At 10,000, killing the primary hardly moved the p99, and killing the committer left it at **380 to 600 ms.**
On two cores, ForgeMark with a newer go-git got 652 a second from 128 agents, where `git http-backend` got 45. From one agent it got 14, against 43.

## After 7 million pushes

`kedge-lab day --expire-half`, and then the loop's load, with three servers on 8 cores and 5,000 files. [The journal](../decisions/a-day-collected.md) has each run.

| one run | measured | target |
|---|---|---|
| collecting half of the day: time; memory; refusals | 218 s; 4 GiB; none | 8 GiB |
| the loop's p99 meanwhile, as a multiple of a new repository's | **1.3** | 1.2 |
| upkeep's CPU for a push, as a multiple of the first tenth's | **1.4–1.7** | 1.3 |
| `verify`, on **3 of the 8 cores** | 296 s | |
| `log --ref`; one ref with `?at=` | 150–**218** ms; 70 | 200 |
| a push and a fetch through a server with an empty disk | 0.97 s | 1 |
| read for a cold clone of 7 MB: after the day; in its midst | 36 MB; **89** | 81 |

## Small repositories and forks

Four servers of two cores each. [The journal](../decisions/quiet-push-reads.md) has the bottlenecks.

    kedge-lab many --url URLS --store URL --tier reference --s3-limits --repos 50000 --clients 192 --loops 1200,2000,6000,1000,10 \
        --creations 0,0,0,0,530 --forks 0,0,0,0,530 --for 6s,4s,8s,5s,6s

| | measured | target |
|---|---|---|
| new repositories and forks a second | 1,020–1,041 | 1,000 |
| a fork's p50, ms: quiet; under that load | 139; **161** | 150 |
| loops a second for each core | **229–234** | 250 |
| loops that finish at three times the load; none unknown | 91–93% of the peak | 90% |
| a quiet push's writes; reads | under 3; **5.6** | 3; 4 |
| at the full size, listing 3 million; visits a second of a sweep | 259 s; 970 | 300; 834 |

At S3's prices a million new repositories cost $12 in requests, and $0.19 a month to store.
Beside the loop, [100 forks a second](../decisions/cheap-forks.md) of its repository for five minutes had a p99 of 372 ms. A parent with a million forks made no more requests than one with ten.

## Mirrors, copies, checks and usage

Most are single runs on busy cores.

| | measured | target |
|---|---|---|
| [`kedge mirror`](../decisions/mirror-plan.md): small repositories a second, on four cores that also ran both clusters | **21–25** | 100 |
| [its median lag](../measurements/mirror-lag.md) over 10 s of 48 new branches a second, with 25,000 refs: into Kedge; with `--push` | 0.4–0.5 s; **18–26**, and still rising | 2, at 250 |
| [`kedge bucket copy`](../decisions/bucket-copy.md): small repositories a second | 2,330 | 1,000 |
| its pass over 3 million unchanged indexes | 25 s | 600 |
| its greatest age at 250 pushes a second, with 1 GB of history | 18 s | 60 |
| [gated landings](../decisions/checks.md) a second, with 10,000 waiting | 218 | 200 |
| [`kedge usage`](../decisions/usage.md) of 100,000 repositories | 3.8 s | |

## A working tree

Seconds on 8 cores, beside Git 2.56, as the median of three runs in turn. [The journal](../decisions/kedge-clone.md) has the ranges and more histories.

| | `kedge clone` | `git clone` | with `checkout.workers=0` |
|---|--:|--:|--:|
| depth 1, 100,000 files, on a disk | 1.43 | 9.03 | 5.96 |
| depth 1, Go's source, on a disk | 0.69 | 2.67 | 1.59 |
| depth 1, curl, on 4 busy cores | **0.21** | 0.56 | 0.45 |
| Go's whole history, on 4 busy cores | **8.47** | 22.2 | |

The target is three times faster. Eight servers gave [333 depth-1 clones a second](../decisions/one-check-of-a-snapshot.md) of a 6 MB tree, while small loops' p99 rose 1.15 times.
Such a clone costs a server **1.19 to 1.39** times the hashing, encrypting and writing of its bytes, for a target of 1.1.

A [sparse checkout](../../docs/git.md#sparse-checkouts) of one folder of about 10,000 files, with a `read` token, while `main` moves once a second. These are medians of three runs of
[`lab/checkouts`](../../lab/benchmark.md#sparse-checkouts), to a tmpfs on 32 cores. [The journal](../decisions/snapshot-layers.md#measured) has the ranges, and a smaller folder.

| files in the tree | 100,000 | 1,000,000 | target |
|---|--:|--:|--:|
| seconds, by `kedge clone` | 0.32 | 0.33 | 0.5 |
| seconds, by Git 2.56 | 0.94 | 0.91 | 1 |
| MB sent; times the folder's own | 11.3; 1.10 | 11.3; 1.13 | 1.3 times |
| MB sent for a token that may push | 14.9 | **53.1** | |
| the server's CPU, ms | 30 | 28 | 40 |
| read by a cold server, times what it sends | 2.4 | 3.1 | 5 |
| requests afterwards: `git status`; the next commit; `git ls-files` | 0; 4; 3 | 0; 4; 3 | under 10 |

[To a disk, on 8 cores,](../decisions/folder-filter.md#measured) `kedge clone` took 0.34 s and Git **1.22**. Keeping the snapshot pack of a million files current wrote 92 KB for each commit, and
writes all its 1.1 GB again once a sixteenth of the tree has changed. A whole depth-1 clone of that tree costs the server 1.8 s.

## Routes

`kedge-lab routes` times every route and command. These are [later requests on Go's history](../decisions/slow-routes.md), or the generated tree, on 3 busy cores. The target is twice the peer. Gitea's figures are from another machine.

| | Kedge | the peer |
|---|--:|--:|
| a commit by its short id, of which 10 ms is the confirming read | **11.5 ms** | Git 4.8 |
| a recursive tree of 100,000 files | 287 ms | Git 191 |
| a far comparison, all its pages | 1.4 s | Git 1.7 |
| [blame](../decisions/blame-and-ranges.md), the median of 250 of Git's own files | 15 ms | Git 64 |
| export | 27.8 s | a clone 23.9 |
| 500 small LFS objects: down; up, eight at a time, each waiting for three writes | 2.3 s; **10.7** | Gitea 1.2; 2.8 |
| a list of 50 repositories, which is four round trips, on 32 cores | **47 to 61 ms** | Gitea 18 |
