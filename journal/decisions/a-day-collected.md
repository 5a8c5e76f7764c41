# A day's collection that ends

Topic: upkeep.

2027-01-08. This stands. It goes on from [collecting-a-day.md](collecting-a-day.md).

## The problem

No collection of a day of 7 million pushes had finished. One that was interrupted lost all its work, and its progress told a person nothing.

## The rig

The day took 378 s to build. It has 55 million objects in 10.5 GB, on 2 million refs and a tree of 5,000 files.
The store, three servers and the load shared **eight cores of a machine that others were using,** with data on a tmpfs. Each server had `--memory 8GiB --cache-limit 3GiB --own-connections`.
The bucket's retention was 24 hours. The servers were also given `--dev --retain 2m`, so that they looked for garbage each minute and not each hour.

    kedge-lab day --start bin/kedge --servers 1 --scale reference --files 5000 --commits 10 --seed 1 --dir day --rounds 0 --expire-half
    kedge-lab bench --url URLS --token TOKEN --scale reference --files 5000 --commits 10 --seed 1 \
        --late-share 0 --git-loops 0 --full-clone-every 0 --unshallow-every 0 --warm-up 15s --duration 280s

In the timed runs the entry of `--expire-half` was logged once the load had begun, so each has up to 50 s without a collection.

## The routine collection, under the reference load

It takes eight packs of 5 GB, and keeps 242 MB of them. No request failed in any of these runs.

| | the loop's p99, ms | small loops' | to stage; to rescue, s | most anonymous memory, MiB |
|---|--:|--:|---|--:|
| a new repository, 60 s | 183 | 146 | | |
| the day with no collection, 200 s | 180 | 143 | | |
| on all processors, 200 s | 203 | 183 | 102; 64, of which about 15 after the load | over 5,600 |
| on a quarter of them, 200 s | 191 | 163 | 77; stopped after 70 | 4,827 |
| the same on a busier machine, 280 s | **250** | 231 | 86; stopped in its last check, after 140 | 4,418 |
| the last build, to its end, 330 s | **242** | 215 | 81; 137 | 4,114 |
| a new repository just after that, 60 s | 191 | 152 | | |

In the busier run the p99 was up to 215 before the collection began, and the generator ran short of processors.

**1.2 times a new repository's p99 is missed.** During the last build's collection alone it was 250 ms, which is 1.3 times.
The worst 20 s, at 330 ms, were the last check of the later packs' deltas, which reads them all again at up to 500 MB a second. The runs of 200 s ended before that.

## What each change gained

| change | before | after |
|---|---|---|
| The marker adds up sizes and notes large blobs, so staging reads no rows to plan. | 105 s to stage, on the last entry's four cores | 20 to 40 s |
| A run of over 1 GiB is copied, and searched later. A search reads all over it. | not staged after 310 s, on busy cores | 20 to 40 s |
| A pack remembers a base for each 512 rows, where it had eight for all goroutines. | 27% of the rescue | under 12% |
| A scan has 32 parts and a goroutine for each processor. With 256 and four, what each read ahead was evicted unread. | 30 GB read in the rescue | 12 to 19, with the load's own reads, before its last check |
| A cold run's parts have 4 objects, not 64. Upkeep gives up its processor while it waits for the bucket. | 50 s for the default branch | 30 s |
| Work that nobody asked for keeps to a quarter of the processors. | 4.6 cores in the rescue; small loops' p99 up to 219 | 2 cores; up to 156; over twice as long |

The last four came in one build, so their gains are read from its profiles and phases.
The injected day's packs are copies. A slower day's are searched, so the second row is from a build that took them for searched.

- **`ReachLine` was not timed.** It follows the default branch from its remembered values side by side. The load begins with a forced push, which forgets those.
- **A wrong guess:** that `--retain` could be shortened to half of the build's time. The injector's server counts no ticks, so the whole day had one date.

## Faults

Staged packs are now logged once they come to 128 MiB. A later survey finds their objects there, so nothing else records how far it has come, and scratch files hold about eight packs at most.
In a large fleet the committer's successor is usually the primary. It now ends its collection before it hands upkeep on.

At 100 pushes a second the collecting server was killed twice, in marking and in the rescue, and came back with an empty disk after 8 s. The collection ended after 319 s. `verify` then found the repository sound.
The load went on sending to the dead server, and 1,918 requests lost their connections. Another 80 got 503, the first a few seconds after it came back. No answer was wrong.

- **Letting a replaced primary go on** would run a collection for each change of committer. Not built.
- **Condemning a pack at a time** would read all the later packs for each. Not built.

Marking and the rescue each still begin again. So one server must last for about 150 s.

## `gc` and `verify`

One server had the eight cores, with the store and no load.

| | seconds | mean cores | most memory, MiB | read, GB |
|---|---|--:|--:|--:|
| `gc`, which drops 26 million objects and keeps 29 | 372: 157 to mark, 87 to stage, 28 to rescue, 83 for the graph | 3.0 | 4,587 | 143 |
| `verify` | 296: about 50 for refs, 190 for objects, 50 for derived files | 2.7 | 2,706 | 78 |

Neither fills the cores: they reach five, and wait for blocks, since the cache holds a fifth of the packs.

At first `gc` went on to search eight copied packs at once. That read 1 GB a second, took 7,374 MiB, and was stopped after 140 s.
Those packs were young branches, nearly all about to be garbage. They are now left until they expire. A copy that is marked as reversed says so, and an earlier build just searches it.

Progress now counts objects: marked, searched, written and checked. It counted parts, which went round and round in marking, and stood at none in a merge.

## Left open

- Upkeep's CPU for a push over the day, and a cold clone in mid-load, were not measured again. A cold clone 20 s after the last push read 36 MB.
- The last check could skip the later packs in which the rescue met no delta on the run.
- `gc` copies every pack from the first with garbage, and a copy whose tables go to the disk is made twice.
- Lookups still test one filter for each large pack. With 439 packs that was 40% of marking.
