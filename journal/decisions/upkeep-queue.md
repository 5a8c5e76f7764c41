# Upkeep as one queue of jobs

Topic: upkeep.

2027-01-08. This stands, but [one function](one-scheduler.md) now starts the jobs. It replaces the lanes and the hurry of [five-thousand.md](five-thousand.md), and closes the open points of [folds-after-a-burst.md](folds-after-a-burst.md) about long folds.

## The problem

Upkeep ran in series, on one core of the committer. A checkpoint waited for its fold, a merge for the collection, and `gc` for all of them: 7 minutes, in one long run.
Above 1,000 pushes a second a *hurry* turned collection and the graph off. Offered 20,000 a second, the unfolded packs grew without end.

## What was built

- **One queue,** by repository and task, in which owners take turns. It still has five pools of slots. With one pool, four long merges would keep out every checkpoint.
- **Claims** say which packs a server's jobs have, so folds and merges go side by side and round a collection. `gc` abandons the background jobs whose packs it needs. The log still decides, so claims only save work.
- **The committer orders rounds, and the primary obeys.** On a fast log the order is a call to the next server in rank. We first planned a lease and a second timer on that server. With orders, checkpoints still follow
  folds, a primary that fails is passed over within a round, and no timer need agree with another. Checkpoints stay with the committer, since installing one takes a swap.
- **An exact copy lands across generations.** It rests on nothing that its inputs did not. Without that, each collection would void every fold and merge under way.
- **A routine collection surveys only the packs that began before the horizon.** Each ref's value at the horizon is a root, so later packs need not be read to tell what is live.
  The rescue still reads them all. We chose not to let it skip those that a survey had seen, since safety would then rest on the survey.
- **Marking runs on all free processors,** a level of trees at a time, in stored order. So do `verify`, `gc`'s searches, and up to four layers of the graph.
- **A copy is verified by row,** and staging copies the packs that were only copied before. **A merge that would be large but not full waits,** so a fast log's bytes are merged once.
- Blobs that do not compress are compared only with their own path's versions from 512 bytes on, where it was 4 KiB. That was not timed.

## Measured

`BenchmarkInjectedPushes` in `lab/upkeep`: one server, a folder in memory as its bucket, 30 ms a write, pushes of 8 objects and 2 KB with no HTTP. Each agent waits for its answer,
so a slow commit lowers the rate. There is no second server, so the primary's hand-over is not in these figures.

| 20,000 a second offered, 32 cores | before (704512d5) | after (9c2bacbe) |
|---|--:|--:|
| unfolded packs after 15 s, two runs each | 211,000; 132,000 | 44,000; 49,000 |
| one longer run | 50 s: 14,300 a second; 544,000 unfolded and rising; heap 3.9 GB | 350 s: 18,300 a second, none refused; at most 65,000 unfolded; heap at most 3.7 GB |
| other packs | | 64 to 77 from the second tenth on, for 12 GB |
| bytes written for each pushed | (its folds were behind) | 3.24: records 1.13, folds and merges 1.87, checkpoints 0.21 |

The earlier commit also has an earlier committer, so the rates say nothing about upkeep. In the long run a push cost upkeep 61 µs in the first tenth, 139 in the second, 167 in the third and 150 in the last:
folds 40, merges 52, the graph 49, checkpoints 8. The first tenth is cheap because its first merge has only begun, and it has no graph. **The graph was behind:** it filled one processor, at about 180 µs a commit.
Layers were made side by side only afterwards, and that has not been timed.

| each change by itself, on 4 cores of a busy machine, one run each | before | after |
|---|--:|--:|
| copying and verifying by row: a merge, µs a push | 78 | 47 |
| the same: a fold | 41 | 32 |
| staging by copy: seconds in `collect` | 58 for one collection, which kept 260 MB | 29 for three, which kept 150 MB |

At 5,000 a second for 270 s, with a retention of 30 s, the repository stayed between 0.7 and 1.3 GB. Marking, staging and rescue took 75 µs for each expired push. No graph was made in that run; see below.
A `gc` of the remaining 1.1 GB took 114 s: 10 to mark on four processors, 10 to stage, and then 54 to search its one pack and 26 for the graph, each on one.

With three real servers on 4 cores and 1,600 pushes a second through HTTP for 40 s, the second in rank wrote all but the first folds, and no push failed.
`verify` of 807,000 pushes in 1.6 GB took 48 s and 90 s of CPU, beside a merge and the graph on the same 4 cores.

## What failed

- Cutting every fold at 32 MiB. Parts that small log no intents, so a rival that closed a generation after each upload kept them out for ever. Only folds that copy are cut.
- Waiting for a merge's *inputs* to exceed 512 MiB. The output is 4% smaller, so it was not full, and got no graph. The rule now allows for that.

## Left open

- One pack is searched, and one layer made, on one processor.
- A collection at the front of the list drops every later layer of the graph, which is then made again.
- Once a fast log falls quiet, each of its packs is searched, which writes its bytes once more.
- The package has about as many constants as before. The hurry's went, and the queue brought its own.
