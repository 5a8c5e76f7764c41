# Performance of earlier builds

Topic: the log.

A *loop* is a push through one server and its fetch through another. The store takes 30 ms to write and 10 to read. Each section names its build.

## The first build of format 5

Eight servers, the store and the generator share 32 cores, with 250 pushes and 333 reads a second, views, 100,000 files and 20,000 refs. Data is on a tmpfs.
That build, abd8f0d4, and the last one of format 4 ran in turn, three times each. No request failed, and no answer was wrong. The floor is 90 ms: three reads and two writes.

    kedge-lab bench --start bin/kedge --scale reference --seed 1 --dir DIR --commits 10000 --refs 20000 --late-share 0 --git-loops 0 \
        --full-clone-every 0 --unshallow-every 0 --tier reference --warm-up 10s --duration 20s

| ms | format 4 | this build | target |
|---|---|---|---|
| loop p50 | 169, 176, 155 | 128, 133, 132 | 105: **missed** |
| loop p99 | 333, 391, 287 | 222, 250, 257 | 160: **missed** |
| small loops' p99 | 323, 376, 273 | 191, 185, 183 | 140: **missed** |
| server cores | 6.2, 6.2, 5.1 | 5.3, 5.6, 5.4 | 3: **missed** |
| storage requests a second | 903, 927, 913 | 837, 788, 794 | |

In turn with Kedge's first version, this build's p50 was 133, 130 and 126 ms, against 137, 137 and 139. Its p99 was 245, 265 and 224, **against 197, 224 and 247**, and it took 5.2 cores against 4.6.
One loop in a hundred carries megabytes, so those decide the p99. Their median is 287 ms, against 235.

These runs were shorter (`--warm-up 5s --duration 10s`), so they include the upkeep that follows a start. The host took processors away during this build's second run, and during format 4's third.

| loop p50; p99, in ms | format 4 | this build | target |
|---|---|---|---|
| with `KEDGE_OWN_CONNECTIONS=false` | 175, 168, 173; 333, 293, 317 | 155, 161, 147; 290, 391, 299 | |
| `--tier fast`: 5 ms a write | 68, 70, 85; 139, 133, 411 | 54, 61, 52; 117, 180, 130 | 30; 70: **missed** |
| `--tier slow`: 65 ms a write | 314, 327, 327; 618, 669, 565 | 242, 262, 250; 565, 892, 506 | 195: **missed** |

| `git push` to `kedge dev`, Git's own start included; median of 21, in ms | format 4 | this build | target |
|---|---|---|---|
| a new repository's first push | 215, 215, 223 | 122, 127, 121 | 90: **missed** |
| a push to a quiet one | 172, 175, 177 | 101, 107, 99 | 75: **missed** |

On Django's history of 53,304 commits, four servers on 11 cores took 100 pushes and 133 reads a second for a minute (`--history PATH --git-loops 2`), with no failed request and no wrong answer.
The generator's loop took 120 ms at the median, and 273 at p99. That of real `git`, beside it, took 320 and 491.

## Thousands of pushes a second

Separate machines of 8 cores: the servers, drawn evenly, and four for the load, which were never the limit. There were 100,000 files, 20,000 refs and 30,000 live branches, a linear history, views, no TLS,
and `--retain 1m`. Each push is small, and is fetched through another server. One run each, and no answer was wrong.

    kedge-lab bench --scale reference --commits 2000 --refs 20000 --branches 30000 --quiet --reads 0 --large-share 0 --git-loops 0 \
        --even-servers --tier reference --timeout 10s --warm-up 10s --url URLS --shards 4 --shard N --pushes 5000 --steady ...

| pushes a second | build | servers | seconds | loop p50; p99, ms | failed | server cores |
|---|---|--:|--:|--:|--:|--:|
| 5,000 steady | `4a8fb5a` | 10 | 150 | 211; 311 | 0 | 21 |
| 2,500, with bursts of 7,500 | `4a8fb5a` | 10 | 30 | 187; 330 | 0 | 15 |
| 5,000 steady, on busy hosts | `95113e6` | 9 | 600 | 330; **1,111** | **3,284** | 30 |
| then 2,500 with bursts, on the same repository | `95113e6` | 9 | 600 | 262; **841** | **58** | 23 |
| 5,000 steady, on the same hosts | `5657b5f`; `b71cd94` | 9 | 30 | 308; **832**, and 308; **746** | 0 | 25 |

**The target, a p99 under 500 ms and no refusal for ten minutes, is missed.** It held in the short runs. In the long ones the hosts took up to a core and more from a server, and some stood still for moments.
The last row shows that the earlier code is no faster there.

**Upkeep saturates first, at 4,000 a second or less.** Folds and checkpoints kept up. Merges copy 9 MB a second on one core, and 5,000 pushes bring 11, so packs slowly pile up. At 2,500, on the busy hosts, they about held their ground.
Above 1,000 a second [nothing looks for garbage or deltas](../../docs/operations.md#repacking-and-collection). [The journal](../decisions/five-thousand.md) has the bottlenecks.

## Plain URLs

`95113e6` under field conditions on one machine of 32 cores, with 100,000 files and 2 million refs, but a linear history. Three runs each, in turn. No answer was wrong.

    kedge-lab bench --field --start bin/kedge --scale reference --shape linear --commits 10000 --late-share 0 \
        --full-clone-every 0 --unshallow-every 0 --warm-up 10s --duration 20s      # and with --active, or --plain

| | views | one token with the active view | lists of everything | target |
|---|---|---|---|---|
| small loops: p50, ms | 123, 122, 124 | 153, 156, 156 | 1,497, 703, 696 | |
| small loops: p99, ms | 305, 201, 185 | **279, 308, 296** | **4,748, 2,251, infinite** | active: 220. Everything: 1.5 times the 664 of one loop alone |
| requests that failed | 0 | 0 | **6, 0, 63** | 0 |
| real Git's loop: p50, ms | 350, 317, 337 | 387, 411, 407: 1.21 times | 1,755, 1,277, 1,468 | active: 1.3 times |
| server cores | 6.4, 6.2, 7.8 | 6.7, 8.1, 7.7 | 9.7, 11.0, 10.3 | |
| all bytes sent in the busiest second, GB | 1.8, 2.3, 1.7 | 1.6, 1.6, 2.1 | 3.0, 3.4, 3.0 | |

The column for lists of everything is from before pushes were sent whole lists too. Each push at a plain URL now costs about as much as a fetch's list.

**Both rows of p99 are missed.** With the active view each push is shown 5,000 live branches, which costs its client 32 ms. Lists of everything come to about 3.3 GB a second, or 1.3
[as they are sent](../decisions/compressed-listings.md). In those runs the machine was full, and the generator had 14 to 16 of its cores, so the servers may be better than shown.

## Real histories on separate machines

`8bb498a` under [field conditions](../../lab/benchmark.md#field-conditions): 8 servers of 4 cores, a store and 4 load machines, with 250 pushes and 333 reads
a second and views. There were 20,000 refs, not 2 million, and each run lasted 20 s. No request failed, and no answer was wrong.

    kedge-lab bench --field --scale reference --history PATH --refs 20000 --branches 2000 --duration 20s --warm-up 4s \
        --late-share 0 --git-loops 0 --url URLS --shards 4 --shard N ...

| three runs each | curl | Git |
|---|---|---|
| loop p99, ms | 226, 224, 217 | 233, 273, 252 |
| small loops: p50, ms | 139, 136, 149 | 140, 147, 143 |
| small loops: p99, ms | 205, 180, 201 | 203, 247, 226 |
| the same with no clones and no unusual reads (`--quiet`) | 164, 176, 173 | 169, 178, 168 |
| depth-1 clone p99, ms | 273, 305, 262 | 482, 761, 559 |
| server cores | 2.9, 3.0, 3.1 | 4.8, 6.2, 5.4 |

On Git a server's heap peaks above 1 GiB, of the 8 GiB that `--memory` allowed, and a deepening fetch takes 2 s. The journal has the figures for
[overload, slow clients, a full link and attacks](../decisions/flow-control.md#what-it-shows), and for [the bytes](../decisions/delta-search.md#measured) and
[the CPU](reads-after.md) of each kind of read against stock Git. [The same job before these changes](field-before.md) had p99s of 0.4 to 2.4 s on one machine.

### Under stress

A later build on the same rig, on a day when its hosts were busier. [The journal](flow-under-load.md) has the commands, every run and the bottlenecks.

| three runs each | measured | target |
|---|---|---|
| Small loops' p99 on Git, ms | 276, 308, 299; with `--quiet` 233, 281, 247 | 1.25 times: met |
| The same on 100,000 generated files, on one machine | 1,589, 311, 178; with `--quiet` 387, 161, 158. The generator limited the first pair. | **missed** |
| Loop p99 beside 2,000 slow clones a server, on curl | 1.49, 1.14, 1.05 times that before | 1.2: met by the median |
| Memory for each of those, on the worst server | 344, 248, 195 KiB, of which some is its cache filling | 256: met by the median |
| Loop p99 while clones fill the committer's link | 1.24, 1.16, 1.22 times that before | 2: met |
| Goodput at three times saturation | 75, 76, 78% of the peak with three servers. With eight, which finish 1,600 to 2,000 loops a second, 81 and 96% in two runs. The load machines were at their limit. | 90%: **missed** |

## Landing

`kedge-lab land --scale reference`: 1,000 agents, 8 servers, 200 changes due each second, for 30 s, on one otherwise idle machine of 32 cores that also ran the store and the generator.
No acknowledged change was lost in any run.

| by | beside the reference load | landed a second | p50, p99 in ms | agents starved | the loop's p99 in ms, without and with |
|---|---|---|---|---|---|
| merge | no | 198 | 171, 242 | 0 | |
| rebasing and retrying, for up to 10 s | no | 9 | most failed | 668 | |
| rebase | yes | 196 | 224, 347 | 0 | 235, 209 |
| merge | yes | 195 | 247, **624** | 0 | 235, **391** |

The targets are a p99 of 500 ms, and a fifth more for the loop's. The last run missed both. Its generator was itself 25 ms late at p99.

Two later runs by merge, on `c543337` with 10,000 commits and 20,000 refs, landed 199 and 200 a second with p99s of 368 and 427 ms. In the second the loop's p99 rose from 175 to **296 ms.**
In the first it was 211 ms beside the landings, but **7.2 s** in the 30 s before them, just after loading. The cause is unknown. Three more runs of that load alone, each just after loading, had p99s of 279, 199 and 279 ms, and no loop took over 566.

## Attacks

**The target of 1.5 times the quiet p99 is missed in 65 of 151 rounds,** 37 of them at twice or less. No innocent request failed, `/readyz` always passed, and no cache passed its limit.
Each column is one run of 2 s a round, with the server on four cores of its own. The attacker has the innocent's address, and 120 MB a second.

    kedge-lab abuse --start bin/kedge --memory 1GiB      # and with --memory 0, for the default: half of 128 GB

| the loop's p99 as a multiple of the quiet one; the worse of the two attackers | `51ffb53`, 1 GiB | the earlier `e5d68dd`, 1 GiB | `e5d68dd`, default |
|---|--:|--:|--:|
| `most-unfinished`, `most-headers` | **6.3, 3.2** | 4.9, 4.5 | 3.4, 4.6 |
| `minted-tokens`, `minted-revocations` | **5.7, 2.6** | 27.0, 3.4 | 7.0, 4.0 |
| `slow-clones` | **4.7** | 3.9 | 4.4 |
| a fellow agent's `mass-deletions`, `ref-flood` | **4.1, 4.1** | 4.0, 3.4 | 4.7, 8.0 |
| `json-bomb`, `repository-lists` | **3.8, 3.6** | 2.8, 2.6 | 2.2, 2.9 |
| `two-accounts`, `lfs-drain` | **3.0, 2.6** | 5.8, 17.4 | 4.9, 8.8 |
| the other misses | **1.5 to 2.6** | 1.5 to 3.1 | 1.5 to 3.1 |
| rounds that missed | **65 of 151** | 65 of 147 | 57 of 147 |
| the quiet p99, ms | 127 | 143 to 158 | 142 to 152 |
| the most memory, MiB | 709 | 812 | 1,432 |

With the attacker at another address, six floods of connections cost 1.2 to 1.8 times.
So give servers their clients' addresses if you can. [The journal](../decisions/new-connections.md) has the bottlenecks, and what was tried.

## Each kind of read against stock Git

    kedge-lab reads --start KEDGE --seed 1 --refs 0 --settle 25s --arrival ARRIVAL --history PATH

These are multiples of stock Git's figure, on one server. "First" is after a restart, and is the median of three. The real histories are Git, Django, curl and Flask, each imported, pushed
a commit at a time, and committed through the API. The generated ones have 100,000 files, and 500,000, 60,000 and 10,000 commits. Misses are bold.

| | target: CPU; bytes | real: first CPU | later CPU | bytes | generated, at worst: first CPU; later; bytes |
|---|---|--:|--:|--:|--:|
| a fetch from 1,000 to 10,000 commits behind | 1; 1.15 | 0.06 to 0.84 | 0.04 to 0.55 | 0.50 to 1.00 | 0.84; 0.64; 1.09 |
| a depth-1 clone | 0.2; 1.05 | 0.02 to 0.18 | up to 0.06 | 0.83 to 1.00 | 0.01; 0.01; 1.02 |
| deepen, unshallow and shallow-since | 1; 1.15 | 0.07 to 0.93 | up to 0.17 | 0.38 to 1.09 | deepen: **1.07**; 0.46; 1.06 |
| a blobless clone | 1; 1.15 | 0.17 to 0.88 | 0.14 to 0.64 | 0.75 to 0.95 | not measured |
| a full or single-branch clone | 1; 1.15 | 0.03 to 0.65 | 0.02 to 0.48 | 0.62 to 0.97 | not measured |

Single restarts were worse on Flask, whose reads take 20 to 80 ms: up to **0.26** for a depth-1 clone, and **1.07** for a far fetch. At 500,000 commits, a first far fetch takes 0.43 to 0.58, and a first deepening 0.47.

The 3,274 commits of one file's history take 0.13 s in pages of 1,000, or 0.26 s after a restart, against 0.39 s for `git log`. In pages of 100 they take **0.5 s**, since each page reads the index.
[The journal](reads-after.md) has every cell, the builds, what was cut short, and the designs that were tried.

## Generated history on one machine

**The rest of this page is for generated, linear history over loopback, and from before flow control and delta search.**

Unless a row says otherwise: 8 servers, the stand-in store and the load generator share one virtual machine of 32 cores
(AMD EPYC), with 2 million refs, 100,000 files, 20,000 commits, 250 pushes and 333 reads a second, bursts of three times
that, and repacking. The history is about 300 MB, not 30 GB. Nothing has run against real S3. No run had a wrong answer.
"The last build" is `b70ee8a`, from before the fixes of January 2027. Each section names its own.

    go build -o bin/ ./cmd/...
    bin/kedge-lab bench --start bin/kedge --scale reference --tier reference --warm-up 13s --duration 40s

All of this is over loopback, on which Kedge [turns off the kernel's pacing](../decisions/long-listings.md#sending-them).
That lowers the CPU, and halves the p99 with plain URLs. On a real network the choice is the operator's.

## Beside the baseline

The tag `baseline` and a later build, in turn, three times each, with new data each time. The two later builds differ
only in how long a cold server waits for a stuck peer.

| | baseline | `91051d6` | target |
|---|---|---|---|
| loop p50, ms | 142, 139, 140 | 121, 120, 118 | 150 |
| loop p99, ms | 209, 222, 219 | 164, 164, 161 | 250 |
| p99 as a multiple of the floor | 2.3 to 2.5 | 1.8 | |
| p50 of the loops that carry megabytes, ms | 262, 233, 242 | 163, 164, 161 | |
| loop p99 of real `git`, ms | 759, 773, 753 | 497, 561, 631 | |
| server CPU, cores | 4.96, 4.54, 4.44 | 3.54, 3.46, 3.43 | 4 |
| peak heap of a server, MiB | 521, 405, 330 | 163, 151, 163 | 256 |
| storage requests a second | 1,055, 1,061, 1,060 | 944, 942, 940 | |
| their cost an hour at S3's prices | $3.59 | $2.52 | |
| bytes to and from storage, MiB a second | 13, 17, 16 | 23, 23, 24 | |

The same with `--duration 30s`. In the last build's first run the machine waited 554 s for its host's processors, against
1 to 66 s in the others, and one loop of real `git` failed in the warm-up.

| | baseline | `b70ee8a`, the last build |
|---|---|---|
| loop p50, ms | 140, 140, 137 | **240**, 121, 120 |
| loop p99, ms | 238, 197, 203 | **1,179**, 173, 171 |
| server CPU, cores | 4.63, 4.49, 4.20 | **4.61**, 3.57, 3.72 |
| peak heap of a server, MiB | 500, 297, 340 | 162, 153, 162 |

Real `git` is slower than the generator because it starts processes and works on a local repository.
Loading the 2 million refs, before
the clock starts, takes a heap of about 300 MiB.

## Thirty minutes

    bin/kedge-lab bench --start bin/kedge --scale reference --tier reference --dev-arg=--retain=1m \
        --warm-up 13s --duration 30m --json soak.json

**The last build has run for only ten,** on the usual machine. Its loop had a p50 of 121 ms, a p99 of 166 ms, and took
382 ms at worst. The servers used 3.99 cores and 209 MiB, and wrote 2.67 times the bytes pushed. None of 149,624 pushes failed.

The rest of this section is one run of `7a5ca0e`, on a different machine of 32 cores (Intel Xeon), where the store shared one disk with all eight caches, and
each server was profiled for a minute. The retention of a minute makes collection run about every minute, not every hour.

| | | target |
|---|---|---|
| requests | 449,097 pushes and 598,000 reads; none failed, and no answer was wrong | |
| loop | p50 115 ms, p99 185 ms, slowest 2.6 s | 150 and 250 ms |
| push; fetch | p99 149 ms; 43 ms | |
| servers | **4.79 cores**, and a peak heap of 231 MiB | 4 and 256 |
| index | at most 6,080 bytes, before it carried records | 64 KiB, now traded for 256 |
| packs | peaks of 2,840 to 3,510, in each two minutes from first to last | |
| all writes to the bucket | 2.75 times the bytes pushed, of which the pushes themselves are one | |

![Thirty minutes of the reference load](soak.svg)

In 21 of its seconds the p99 was over 500 ms. The two runs before it had p99s of 636 and 947 ms, for
[a reason that was then found](long-runs.md). Seven minutes on the usual machine gave 122 and 169 ms, 4.46
cores and 205 MiB.

## Beside stock Git

Stock Git is `git http-backend` 2.39.5 on a local disk, with bitmaps and packed refs. It waits for no object store.

    bin/kedge-lab bench --start bin/kedge --tier reference --stock --duration 10s --timeout 10s --git-loops 0 \
        --pushes 250 --reads 333 --branches 5000

| small data: 1,000 files and refs | loop p50 | loop p99 | pushes a second | server cores |
|---|---|---|---|---|
| Kedge, `91051d6` | 113 ms | 145 ms | 248 | 2.3 |
| stock Git | all timed out | | 78 | 30.6 |

At a fifth of that load stock Git keeps up, and had the better median against an earlier build: 108 ms to 127, with 5.0
cores to 1.1.

    bin/kedge-lab cost --start bin/kedge --tier reference --servers 1 --stock --scale reference \
        --refs 1000 --branches 500 --duration 4s

| server CPU, 100,000 files | Kedge | stock Git | ratio | target | size of the answer, to stock's |
|---|---|---|---|---|---|
| push | 6.4 ms | 150 ms | 0.04 | | |
| incremental fetch | 2.4 ms | 36 ms | 0.06 | 0.1 | 1.02 |
| depth-1 clone of a new commit | 116 ms | 1,994 ms | 0.06 | 0.1 | 1.00 |
| the same, blobless | 8.3 ms | 227 ms | 0.04 | | 1.00 |
| full clone, mean of a server's first four | 597 ms | 972 ms | 0.61 | 1 | 1.14 |

One run, of `f6c6a5d`. On `7a5ca0e`, a server's first full clone cost about 2 s, and later ones about 0.3 s. With 2
million refs (leave out `--refs` and `--stock`), a push there took 77.2 ms at the median against 76.4, and a fetch 27.7 ms
against the same.
