# Direct reads in a burst gained nothing, and two small savings stay

Topic: the log.

2027-01-10. It follows [shared reads](shared-reads.md) and [direct reads](direct-reads.md). **Most of the design below lost** [on real machines](#at-full-size). All of it is in 9bf28a3e.
What stays is the shared reads that nobody waits for, the receiver's second read, and the overtaken request's saving.

## The problem

[At full size](../measurements/where-the-time-goes.md) a confirming read took 13 to 15 ms at the median, and 60 to 90 at p99. The slowest requests ended in the bursts.
An independent study, in simulation, found that a burst sent 46% of its waits through one peer, while the store had 2,000 reads a second to spare.

A burst of 750 pushes wants about 5,000 reads, of the 5,500 that S3 serves. Each of 400 servers then wants 10 to confirm, in clumps of two and three, and has a share of 7.5.
No fixed share fits that: one that covers a server's clumps is too large for all at once.

## The options

| option | verdict |
|---|---|
| No bound, and peers once the store throttles. | Any load above a burst would take reads from the receivers, which no peer can make for them. |
| A server may save up reads. | [That lost before:](a-request-waits-for-few-machines.md#a-design-that-lost-saved-reads) a fleet that wakes at once spends them all. |
| The root lends reads, from one budget. | Not built. The bound is exact, but shares and loans that lie unused count towards it. By our estimate a quarter of a burst would still go through peers. |
| Savings, while the log is busy and takes under 1,000 entries a second. | Built first. A flood of fetches on a calm log made 8,136 reads in its first second. |
| **Savings in proportion to the log's pace, and none above that.** | Built, and removed. The pace is the one measure of the fleet's load that every server is sent. |

At 750 entries a second a server may thus read 18 times in one second, and at 200 about 10. Over a longer time it has only its share.
Above 1,000, a server whose share is under 16 asks a peer for all. So does any server of over 20, for a second after the store has throttled it, beginning with the read that was refused.
That threshold is a third of `--direct-reads`, so a lower setting lowers all of this.

## Counts

The first second of each load, after a calm one, from a test of that commit. It has the real readers, a fake clock and no network. Reads include the receivers' own.

| pushes; fetches | servers | before: reads; calls | with savings: reads; calls |
|---|--:|--:|--:|
| 750; 1,000, which is a burst | 400 | 3,499; 2,056 | 4,953; 277 |
| | 1,000 | 3,058; 3,058 | 4,941; 619 |
| 2,250; 3,000 | 400 | 4,442; 13,737 | 4,623; 13,666 |
| | 1,000 | 4,525; 16,453 | 5,105; 15,749 |
| 200; 5,000 | 400 | | 4,646; 9,686 |
| | 1,000 | | 5,259; 10,834 |
| 750; 2,000 | 400 | | **6,729;** 1,117 |

**The last row is over the limit,** for about two seconds, until the savings are spent. Nothing tells a server of that load but the store's refusals. With a store of 42% of the limit, a simulated fleet had no failure, and a p99 of 299 ms against 287 before.

## The other changes

- **Three roots.** A fleet of over 200 deals its servers to three, so no machine has over a third of the calls. While the log races or the store throttles, they read a third as often each. More roots would share next to nothing: 2,000 calls to eight are 1,500 reads.
- **Reads that nobody waits for go through one root,** which makes one in 20 ms for them all. They keep a server's head under a second old, for the refusal that begins each Git command. They were a sixth of a calm second's reads.
- **A receiver whose read came before a slow swap reads again,** out of its share, without waiting for the answer.
- **A request that a later read has overtaken** uses that read, where it made a third.
- **Reads are hedged in a burst too,** while there are savings.
- **The committer feeds one server in each large zone.** It fed twelve in its own, and so sent 14 copies of each record beside the swap's two: 800 KB in a burst, or 3 ms of its link.

## Each by itself, in simulation

    go test ./lab/fleet -run 'TestFleet$' -v -servers 120 -machines 30 -pushes 75 -branches 450 \
        -direct-reads 900 -prefix-reads 1650 -stalls -warm-up 8s -duration 50s

The build had counters, round trips of 3 ms, stalls of up to 40 ms, and 12% of swaps late by a mean of 25 ms. That gives about the real spread of a swap and of applying. Links were not full. Times are of small loops, in ms, for each run.

| with | in bursts: direct waits | p50; p90 | all: p99 | index reads a second |
|---|--:|---|---|---|
| none | 60 to 62% | 186, 189, 185; 226, 235, 223 | 267, 271, 261 | 603, 587, 592 |
| savings | 94% | 174; 213 | 257 | 636 |
| two roots | 61% | 183; 227 | 273 | 585 |
| reads that nobody waits for | 61% | 184; 221 | 269 | 541 |
| reading again | 61% | 186; 223 | 264 | 574 |
| one child in a zone | 58% | 186; 230 | 260 | 594 |
| all | 93 to 96% | 175, 172, 174; 214, 205, 213 | 259, 254, 261 | 571, 561, 575 |

So the savings take 12 ms from a loop in a burst, and the shared reads more than pay for them. The rest is within this simulation's noise.

## At full size

400 servers, with twelve changes switched on and off together every 10 s, by a factorial design. Each side has about 46,000 loops. The hosts withheld about 15% of the processors, so a loop's p99 moves by 150 ms by chance. Times are p50, p90 and p99, in ms.

| change | what it should move | without | with | dollars an hour | verdict |
|---|---|---|---|---|---|
| savings | a confirming read | 16, 33, 85 | 16, 32, 95 | 5.72 to 6.02 | Removed. [A collapse](../bugs/fixed/slow-store-draws-a-storm.md) also began in one of its bursts. |
| three roots | the same | 16, 31, 72 | 16, 35, 103 | | Removed. |
| hedges in bursts | the same | 16, 32, 77 | 16, 34, 98 | | Removed. The rig has one store for the log, so a twin meets the same stall. |
| one child in a zone | the swap | 40, 57, 124 | 39, 54, 111 | | Removed. Applying's p99 went from 67 to 115, and it adds a hop. |
| reads that nobody waits for | cost | | | 6.01 to 5.69 | **Kept.** |
| reading again, and the overtaken request | applying | 2, 22, 102 | 2, 21, 80 | | **Kept,** though that gain is within the noise. Its test shows the saved wait. |

In the bursts alone, the savings took about 2 ms from a read's median. **The wrong guess was that the way through a peer made the reads' tail.** Direct reads have the same one, from machines that stall.

## Where the requests go

From the fronts of 34 of the 40 machines, for four minutes of that trial, at level 9. We scaled up all but the committer's.

| | a second | dollars an hour |
|---|--:|--:|
| reads of the index | 1,940 | 2.79 |
| swaps and records | 50 | 0.90 |
| reads of packs | 540 | 0.78 |
| reads under `cluster/`: peers' keys, and the check of each new connection to the store | 310 | 0.45 |
| listings, of members and markers | 16 | 0.28 |
| reads of the format level, which end once it is 10 | 200 | 0.28 |
| reads of records, mostly their writer's look | 40 | 0.06 |
| the rest | | 0.2 |

That is $5.75, with each change on for about half of the time. Without the savings, with the shared reads and at level 10, it comes to about $5.15. That was not measured here, and is over the target of $5.
Next we would look at why so many connections are new, and list the members less often.

## What was left

- **Most waits after a verdict are a late feed.** Of 178 receivers that waited over 5 ms, 121 had their record late or never, since it passes up to three machines that can stall. A read timed by the records' rhythm would save those up to 13 ms, and waste a read after each slow swap. A second parent would double the feeds' bytes. Neither was built.
- **The record is sent twice,** in the index and as a file, which is [the price of one write](one-write.md). The header is only 5 KB of a burst's 54.
- **The feeds are not held back for the swap.** Three copies take 0.6 ms of the link, and a later feed makes receivers wait.
