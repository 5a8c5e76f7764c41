# The fleet, before format 4

Topic: the log.

One repository on 400 servers, a cold server on 30 GB, and 3 million idle repositories. Each was run at full size, but not together.
All of it was measured before [the fixes that made a push slower](costs-of-format-4.md).

## What was missed

| target | measured |
|---|---|
| The loop's p99 on 400 servers is at most 300 ms, and 1.3 times that on 8. | **501 ms, and 1.7 times.** |
| While all 400 restart with empty disks, a tenth at a time, the p99 is normal within 10 s. | It **doubled** for the 42 s that the restarts took, and was normal a second after the last. |
| A server that only follows uses 2% of a core. | **2.3%** at the median, and only because it stops following after 10 s. Until then it uses 5 to 6%. |
| 300 servers with no peer traffic carry the reference load, with a p99 under 2 s. | They carry it with no failure, but the p99 was **2.8 s,** and they read 900 MiB a second. **One stand-in's link does not carry that.** |
| On 30 GB, a cold server's first push and fetch take 1 s. | **1.1 to 1.8 s,** on an import that had not been merged yet. |
| A cold full clone of 30 GB sends 300 MB a second. | 323 for 24.5 GB on a quiet machine, but **200** for the unmerged 30 GB on a busy one. |
| 1,000 new repositories a second move the monorepo's p99 by under a fifth. | In 2026 that held in four pairs of runs of five. In the other it **doubled,** on a host that was short of CPU. |

Not measured: 400 servers for ten minutes on this build; reads on 40 servers beside those on 400; a cold server on 30 GB once its packs have been merged.

## The busy repository

45 virtual machines (AMD EPYC): 40 of 8 cores with **ten servers each,** one for the stand-in store and four for the load. The 8 servers had a machine each.
The load was [the reference load under field conditions](../../lab/benchmark.md#field-conditions), with views, on **curl's history and 20,000 refs.** It had no full clones and no late pushes. Repacking and
collection ran, with a retention of one minute. Each figure is of one run. In all but the 8 servers' run some load machine was [at its limit](../../lab/benchmark.md#reading-the-report), so the servers may be better than shown.

    kedge-lab bench --field --scale reference --history PATH --refs 20000 --even-servers --git-loops 0 --late-share 0 \
        --full-clone-every 0 --unshallow-every 0 --timeout 5s --warm-up 10s --duration 90s --url URLS --shards 4 --shard N ...

| servers | seconds | loop p50 | loop p99 | small loops' p99 | large loops' p50 | server cores | storage requests/s | an hour |
|---|---|---|---|---|---|---|---|---|
| 8 | 40 | 158 ms | 293 ms | 245 ms | 372 ms | 5.5 | 772 | $2.34 |
| 400 | 90 | 199 ms | **501 ms** | 436 ms | 496 ms | 38 | 572 | $2.14 |

No request failed and no answer was wrong. The cost is that of requests, at S3's list prices. [The journal](fleet-tail.md) has earlier builds, one of which ran for ten minutes, and what is known of the tail.

**Ten of the 400 got no requests** (`--followers 10`). Nine used 1.9 to 3.5% of a core, and one 14%. Such a server [rests](../../docs/design.md#reading) after 10 s, but still serves the blocks that it owns.

**All 400 killed at peak, and started with empty disks** (`--event wipe`). 404 requests lost or were refused their connections, and none timed out. From 6 s after the kill none
failed, and each second's p99 was within twice the earlier one.

**A tenth at a time, with empty disks** (`--event restart`), 4 s apart. No request failed. The loop's p99 rose from 624 to 1,046 ms, and the store took 2,800 requests a second.
In the last 4 s of the run, when all were back, each second's p99 was 314 to 548 ms.

**Reads of the index** stayed under 600 a second in all these runs, as means over 5 s. So they did when the 400 were sent 6,000 reads a second (`--quiet --steady --reads 6000`), and answered all, the fetches with a p99 of 203 ms.

### No peer traffic

300 servers had `--gossip-loss 1` and advertised closed ports. Each then leaves its pushes in the bucket for whichever is winning the swaps, and reads everything from there. The stand-in had S3's limits on each prefix.

| the store's bytes | pushes a second | loop p50 | loop p99 | failed | storage | an hour |
|---|---|---|---|---|---|---|
| through a front on each machine, for 40 s | 255 | 559 ms | **2,830 ms** | none | 5,000 requests and 900 MiB a second | $13 |
| over its one link | no result | | | | | |

Each second's p99 was at most 1,046 ms, but for four seconds after a large repack. No request was refused for a prefix's limit.

S3 has no limit on the bytes of all its clients together, but the stand-in's link was full at 500 to 650 MB a second. [`kedge-lab front`](../../lab/benchmark.md#several-machines) takes that limit away and leaves the others.
Without it, warming the servers took a minute, and the run was ended before it had a result. The load needs more than the link has, so expect it to fail.

### Too few cores

Overload costs time first, and then some requests. On one machine, 120 servers that needed about 14 cores and had 12 finished 236 loops a second, with a median of 1.9 s, and 6% took over 5 s.
[The journal](../decisions/slow-peers.md) has the runs. 400 servers on 80 cores, which used to collapse, have not been run again.

## A cold server

One server with an empty disk and no peers, on a generated history of 30 GB, 100,000 commits and 2 million refs. The bucket was in memory, behind the stand-in's latency
and S3's limits. The history lay in over 400 packs, mostly as it had been pushed, and had little of its commit graph. The machine had 32 cores and a load average of 30 to 100, so the
times are noisy, and the bytes are not.

    kedge-lab cold --field --start bin/kedge --servers 1 --scale reference --commits 100000 --refs 2000000 --bulk-mib 28500

| | cold | read from the bucket | |
|---|---|---|---|
| a push and its fetch, eight rounds | **1.10 to 1.83 s** | 122 to 314 MB | [Most of it](../decisions/folded-objects.md#a-cold-push) is one chain of deltas through many packs. |
| a depth-1 clone of 110 MB | 3.8 s | 228 MB | 3.2 s when warm |
| a full clone of 30.3 GB, through a cache of 3 GiB | **200 MB a second** | 32.4 GB | The server was also repacking. |
| a full clone of 24.5 GB in 27 packs, from 4 cores of a quiet machine | 323 MB a second | 26.1 GB | One run, on another history, of at most 8,000 commits. |

**A cache of a tenth.** One server of 4 cores took 30 pushes a second to the 30 GB, for 25 s after 15 s of warming up, with no TLS and with repacking turned off. Each row is one run of
about 670 small loops. The loops alone used 1.8 GB, so only the clone made the cache evict.

| cache | loop p50 | loop p99 |
|---|---|---|
| no limit | 110 ms | 187 ms |
| 3 GiB | 109 ms | 197 ms |
| 3 GiB, beside a full clone at 260 MB a second | 110 ms | 197 ms |

## Reads

This section and the next are of builds of 2026, before the block cache, on 50 virtual machines of 8 cores, with ten servers to a machine.

![Loop latency and reads answered, at the highest rate offered to 4, 40 and 400 servers](fleet-reads.svg)

Eight load machines ran `bench --shards 8 --reads R --branches 8000 --large-share 0 --git-loops 0 --full-clone-every 0`
for 10 s, beside 250 pushes a second. The 4 and the 40 servers had one core each (`GOMAXPROCS=1`), and the 400 had 0.8.
One second of the ten ran at three times the rate, so these are not the most that a steady load would get.

| servers | reads/s offered | answered | fetch p50 | fetch p99 | cores | storage requests/s |
|---|---|---|---|---|---|---|
| 4 | 1,500 | 1,500 | 35 ms | 262 ms | 2.2 | 1,085 |
| 4 | 4,000 | 4,000 | 133 ms | 875 ms | 3.4 | 1,002 |
| 40 | 8,000 | 8,000 | 37 ms | 195 ms | 15 | 9,023 |
| 40 | 20,000 | 19,500 | 77 ms | 2% not sent | 23 | 10,806 |
| 400 | 8,000 | 8,000 | 35 ms | 233 ms | 43 | 15,977 |
| 400 | 20,000 | 17,400 | 88 ms | 13% not sent | 66 | 32,249 |

A read was not sent when all 8,000 branches had a request under way. No answer was wrong.

With 4 servers the limit is their processors, at a little over 1,000 reads a second for each core. With 40, the burst
needs more cores than they have. With 400 the limit was the store, since requests shared a confirming read only on one server.
[Servers now share them too](../decisions/shared-reads.md). In the simulation, 400 then confirm 97,300 reads a second, and read the index 470 times. Real machines have been
[tried up to 6,000](#the-busy-repository).

## The long tail

8 servers on 4 machines, with `--idle-after 5s`, and a store of their own. Each repository has 2 files and 1 commit, so
that 3 million fit on its disk, in 8 GB. They were pushed with the store's latency off, three times, in 204 to 301 s, with no failure.

    kedge-lab tail --url … --seed 5 --files 2 --commits 1 --first N --count 1500000 --clients 256 --sample 0
    kedge-lab tail --url … --seed 5 --files 2 --commits 1 --count 3000000 --no-create --tier reference \
        --store http://STORE:7400 --sample 5000 --clone-rate 200
    kedge-lab tail --url … --seed 11 --count 55000 --rate 1000 --sample 0

| each server, two minutes idle | 1,000 repositories | 3 million |
|---|---|---|
| replicas, and bytes in the cache | 0 | 0 |
| goroutines | 27 to 28 | 27 to 29 |
| open files | 13 | 13 to 14 |
| live heap | 3.7 to 3.9 MB | 6.3 to 7.7 MB, [left from the busiest moment](long-tail.md) |
| resident memory | 40 MB | 58 to 246 MB, which Go returns slowly |
| storage requests of all 8 in 30 s | 8 listings | 6 listings |

- **A first push** costs 4 storage requests.
- **A cold clone** costs 4, and takes 38 ms at the median and 42 ms at p99, which leaves time for three rounds of reads. With the block cache, and 20,000 repositories
  on 4 servers, it took 35 and 37 ms. After 15 s idle, those servers together made under one storage request a second, and used 0.03 cores.
- **1,000 new repositories a second** at 30 ms writes took 94 to 96 ms at the median, about 3.5 cores, and $39 an hour.
- **Listing** is paged. `kedge repo list` printed about 900 names a second, so all would take an hour.
- **The sweep** at `--rate 50` made 50 requests a second. Interrupted, it went on from its cursor through another server.
  It was not run to the end, which at that rate takes 17 hours.
- **Two servers creating one name,** and a stale "not found", are part of [the fault check](../../lab/torture.md).

With zones named, at 100 pushes a second in the simulation, under 3 MB a second entered the busiest of three, where 15 did before.
