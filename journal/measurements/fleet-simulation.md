# A simulated fleet, and what it used before the block cache

Topic: checking.

2027-01-05. The simulation stands. The figures are of the design that [one cache](../decisions/one-cache.md#old-and-new) replaced, and the present ones are in the test.

## The problem

Trees, paces, seeds and fallbacks exist for fleets of hundreds, and no test had more than eight servers. What they cost was
known only from runs on many machines, which nobody repeats for an ordinary change.

## Options

1. **More servers in the fault simulation.** Its referee copies the refs at every swap, it keeps a line for every call, and its network
   takes no time for bytes. Changing that would change every existing schedule.
2. **Real processes.** Sixty-four need a large machine, and then measure that machine.
3. **A second world on the same fake clock,** with the same servers, and a store and network that count. Chosen.

`go test ./lab/sim -run 'TestFleet$' -v` takes about half a minute on one core, up to 2 GB of memory and about 1 GB of disk.

## What is simulated

- 64 servers, dealt in turn into three zones. They run the real log, commit, replica, push and upkeep code, and cold ones relay.
- 100 loops a second for 55 s. A loop lists the refs, pushes a commit of up to 4 KiB (one in 200 has 300 KiB) over the agent's last,
  and fetches it through another server. Four clones a second read a history of 2 MB. Every read is checked to be fresh.
- The store reads in 10 ms and writes in 30, five times as long for one request in a hundred, at 80 MB/s. It serves the index 5,500 times a second.
- A message takes 0.1 to 0.2 ms in a zone and 0.4 to 0.8 between zones. A server sends 125 MB/s, and takes in a call in 40 µs.

Not simulated: the time of computing and of disks, HTTP, bytes to clients (relayed ones too), and the delay of gossip. The history is small, so
the figures show how often a byte travels, and not how long 30 GB take.

## The figures

Each phase is 10 s. These are the least and the most of nine seeds; the test allows a quarter more than the most.

| | steady, with a repack | a collection | a tenth restart cold | all restart cold | after that |
|---|---|---|---|---|---|
| bucket: requests a second | 457–490 | 518–569 | 575–654 | 1,600–2,190 | 463–502 |
| reads of the index in the worst second | 449–536 | 487–541 | 456–569 | 459–542 | 474–528 |
| bucket: MB read | 15–19 | **17–355** | 19–54 | **338–645** | 12–21 |
| bucket: MB written | 8–11 | 15–26 | 8–12 | 8–11 | 9–12 |
| MB between peers | 361–515 | 815–1,203 | 374–477 | 696–920 | 447–577 |
| the busiest sender's share, % | 6–9 | 5–6 | 6–8 | 6–15 | 6–10 |
| MB into the busiest zone | 110–153 | 250–439 | 100–153 | 306–421 | 110–152 |
| MB into a server that only follows | 5.5–7.9 | 13–22 | 5.3–6.9 | no replica | no replica |
| loop p50, ms | 112–116 | 113–116 | 113–119 | 116–123 | 112–115 |
| loop p99, ms | 172–253 | 201–283 | 198–351 | 387–1,063 | 192–268 |
| clone p90, ms | 24–26 | 23–25 | 24–41 | 27–162 | 23–26 |

The tenth includes the committer. No request to a live server failed in any run.

## What they show

- **Each written byte enters a zone about 14 times,** since the trees know nothing of zones. Once would do.
- **A server that gets no requests takes in most of what is written:** each push in its record, and again in each repack.
- **A collection sometimes sends the fleet to the bucket.** In four seeds of nine it read 168 to 355 MB, and in the others about 20.
  We have not traced which fallback does that.
- **After a restart of all, the bucket is read for about 8 MB a server,** as each builds its whole replica.

## How well it repeats

A seed fixes every request, whatever the build does. (The first version let requests depend on when the set-up had ended, and then one
nanosecond changed all that followed.) It does not fix the order of goroutines that wake in one instant. Before the first crash that seldom shows:
about one run in twenty differs. After it, most do.

**10 of 55 runs of one build and one seed failed,** all on the busiest sender's share while a tenth restart.
In those runs, totals and medians stayed under their ceilings, and three figures moved much:

| least, median, most | a tenth restart cold | all restart cold |
|---|---|---|
| the busiest sender's share, % | 6.0, 7.6, 12.8 | 7.7, 10.8, 16.9 |
| loop p99, ms | 197, 246, 283 | 439, 574, 931 |
| clone p90, ms | 24, 26, 43 | 26, 76, 159 |

One server, or a few requests, decide each. We first blamed the test:

1. **Make it repeat.** We guessed that the cause was the order in which Go ends a context's children, and gave each broken call its own time to
   hear of the crash. Four traced runs still all differed, and one parted from the others before any crash. Dropped.
2. **Judge the median of five runs.** It takes five times as long, and would still fail one time in 25.
3. **Allow those six figures twice the most that was seen** (`04b007f`). An independent check rejected that as looser, and the first ceilings are back.

**The test was right.** Bytes by sender and receiver showed the cause. A cold server took any warm peer as its seed, and sometimes drew one that already
fed nine children. It now asks a leaf of the tree first. Before, at least 6 of 48 runs exceeded the ceiling of 9.6%. After, 24 runs were between 7.0 and 8.1%, and all passed.

A full disk shows as hundreds of MB read from the bucket in the last phase. Sixteen runs at once filled ours, and 40 of 48 then failed so.

## The busiest sender is judged by its bytes

When servers stopped [reading folds again](../decisions/folded-objects.md), the others sent up to half as much. So the committer's share rose, from about 8 to 11%, and failed its ceiling, though it sent 25 MB
where it had sent 35. Wasted traffic among the others would have passed.

The ceiling is now in MB, and in every phase it is below the old share of the old total. The ceilings on all bytes read were lowered with it, to about the worst of nine seeds. Later changes
put seed 0 up to 7% above a few of them, within the quarter that is allowed. An independent check accepted this as strict enough, if the share stayed bounded too. It must be 15% or less in every phase.

## What two fixes cost

[The receiver's own read](../bugs/fixed/copied-bucket-joins.md) added 9 ms to the median loop. [Linking only what has been seen](../bugs/fixed/restored-in-mid-push.md) added the rest.
These are means of nine seeds, just before and after the second:

| | steady, with a repack | a collection | a tenth restart cold | all restart cold | after that |
|---|---|---|---|---|---|
| bucket: requests a second | 574, 632 | 641, 720 | 678, 753 | 633, 725 | 575, 629 |
| bucket: MB read | 39, 54 | 67, 83 | 54, 66 | 73, 86 | 38, 54 |
| MB into the busiest zone | 20, 26 | 30, 37 | 27, 32 | 33, 38 | 20, 26 |
| loop p50, ms | 104, 116 | 105, 118 | 106, 120 | 106, 120 | 104, 117 |
| loop p99, ms | 171, 249 | 188, 274 | 208, 267 | 283, 369 | 172, 255 |

The test's figures for the median, the bytes read and the busiest zone were raised, and those for the p99 in two phases. None rose by more than that cost, or above the worst of the nine seeds.

Those figures were then multiplied by the test's slack, so the costs were allowed for with a quarter on top. Now the earlier figures are back, and the costs are added after the slack:
100 requests and reads of the index a second, 9 to 12 MB read, 4 or 5 MB into a zone, and 22 ms on the median loop. In 33 runs of seed 0, which CI uses, and one each of eleven others, none of those came within 6% of its ceiling.
The p99 keeps its raised figures. After a restart of all it was between 328 and 463 ms for one seed, which is too near the 498 that it would have been given.

Two ceilings that did not change are close. After a restart of all, the busiest sender sent 31 to 51 MB with seed 0, where 53 are allowed. And in that phase seed 6 failed, with a clone p90 of 66 ms where 61 are allowed.

## Seed 0 failed now and then

2027-01-06. In 44 more runs of seed 0, three failed: two on the busiest sender, with 51.4 MB in a collection and 55.8 after a restart of all, and one on the p99 after that restart. None was a ceiling that had been tightened.
It was no regression: with dcdfa21 the busiest sender of a collection sent 47 MB in most of seven runs. No ceiling was changed.

**The busiest sender is drawn by lot.** A pack's name changes with the order of goroutines, and decides who owns each MiB of it. A zone's owner sent a MiB eight times, to its own group and to the other groups' owners.
In both failures one server had drawn three of those, and fed the tree too. Now its group has another owner, as the others do, so it sends four times. Each call still goes to a higher score, so servers of both builds can be mixed.
That costs one more hop for the servers of one group, in zones of over 8. `TestZonesOwnerDoesNotServeItsGroupToo` in `blocks` fails without it.

| the busiest sender, mean and most, MB | before, 44 runs | after, 65 runs | allowed |
|---|---|---|---|
| a collection | 39, 51 | 32, 40 | 50 |
| all restart cold | 38, 56 | 34, 42 | 53 |

All 65 passed, and so did 77 more, and 14 of seed 6. In a model of the draw alone, one in 45 exceeded a ceiling before, and one in 250 does now.

**Left: the first second after a restart of all.** It decides both the p99 and the clones' p90.

- A new committer knows no usual time yet, so it sends no slow write again. The failure's first push ended 160 ms later than usual, which is about one such write, and the pushes behind it waited again. That gave 529 ms where 520 are allowed,
  once in over 200 runs. We did not change the committer for it.
- The p90 is the fourth slowest of about 30 clones. Seed 6 has six or seven that meet a cold server, which takes 40 ms or more, so its figure is one of those: 37 to 45 ms with dcdfa21, 43 to 46 since, and once 66. Seed 0 has about three, and its most was 53.
