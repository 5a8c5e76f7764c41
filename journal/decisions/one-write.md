# One write in a push's way

Topic: the log (replaced).

2027-01-05. This stands, but hedging [has moved and grown](../measurements/slow-loops.md). It replaces [prewrites](foretelling.md).
The index now keeps a carried record's bytes [until it has been seen](../bugs/fixed/restored-in-mid-push.md).

## The problem

A push waited for its record's write and then for a swap of the index: 60 ms of a loop's 110, or 130 of 228 on a slow
store. And when one swap in a hundred takes four times as long, every push behind it waits too, which set the p99.

## Options

All were built side by side, in commit `f438bb2`, and chosen by `KEDGE_COMMIT_DESIGN`.

1. **Record first, with prewrites.** What we had. The record is begun while the receiver still reads the index.
2. **Carry.** The record and the swap start together, and the index holds the record's bytes until the next swap.
3. **Hedge.** A write that has taken one and a half times the usual is sent again.

Eight simulated servers on a fake clock, 250 loops a second for 30 s, pushes of 2.5 KB on average:

    go test ./lab/sim -thorough -run TestDesigns    # at that commit

| loop p50 / p99, ms | reference: writes of 30 ms | fast: 5 ms | slow: 65 ms, and 1% at four times that |
|---|---|---|---|
| record first, prewrites | 111 / 145 | 23.5 / 39 | 228 / 430 |
| the same, hedged | 110 / 144 | 23.6 / 38 | 226 / 359 |
| carry, prewrites, hedged | 95 / 145 | 22.2 / 41 | 192 / 319 |
| carry | 97 / 127 | 21.8 / 37 | 201 / 494 |
| **carry, hedged** | **97 / 125** | **21.8 / 38** | **199 / 315** |

| from the first row to the last | reference | fast | slow |
|---|---|---|---|
| the mean index, KB | 4 to 26 | 5 to 9 | 4 to 51 |
| read from the bucket, MB a second | 3.8 to 11.3 | 5.2 to 7.5 | 3.6 to 15.0 |
| storage requests a second | 871 to 864 | 1,125 to 1,128 | 809 to 782 |

Then the first and last rows with real processes, in turn, on a machine that was half busy with other work. These are single runs of 10 s, or 20 on the slow store:

    KEDGE_COMMIT_DESIGN=prewrite kedge-lab bench --start kedge --scale reference --refs 20000 --commits 500 \
        --files 20000 --git-loops 0 --tier reference    # and then with carry,hedge

| before, and after; ms | loop p50 | small loops' p99 | large loops' p50 |
|---|---|---|---|
| reference, twice | 120, 120; 108, 113 | 150, 147; 137, 142 | 155, 153; 158, 163 |
| fast | 37; 36 | 60; 56 | 66; 69 |
| slow | 222; 217 | 423; 320 | 273; 302 |
| curl's history, with `--field --quiet` | 122; 114 | 166; 176 | 215; 240 |

The gain is less than simulated, and **large loops lose** up to 30 ms, since their record no longer overlaps their upload. On the slow
store the median hardly moves. We think that a swap's pushes there often exceed the 64 KiB, but did not count them.

## What was chosen

Carry, hedged, and no prewrites. With carrying they gain 2 to 7 ms at the median and lose 20 at the reference p99, since a
prewritten push is often linked a swap later than it would have been carried. They also cost a peer call for each push.

The price is bytes. Every read of a busy index downloads a batch of pushes, so 64 simulated servers at 100 loops a second
read 3 MB a second more from the bucket. `TestFleet`'s figures rose by that for each phase of 10 s: 30 MB read, 2.5 MB
written, and 11 MB into the busiest zone. Its median loop fell from 116 ms to 95.

**An index carries at most one record, and nobody swaps on it until that is durable.** The first sketch let carried
records pile up, and had a rule for each thing that must not pass one: checkpoints, pages, forks' holds, closings. Each of
those is a swap, so one rule covers them all. It makes a slow record stop the log as a slow swap does: see the fourth row. Hedging pays for that.

**The committer passes on the index without the bytes,** once both writes have ended. That keeps them out of its answers and feeds,
and it is also how a receiver knows that it may acknowledge: a verdict waits for a head that does not carry its record.

**Pushes with an idempotency key go record first.** Any server that has applied one answers a repeat from its state,
and would have needed the same wait.

**Under overload nothing is carried.** When under a third of the waiting entries fit, the index would grow for little gain.

## The model

`lab/model/commit.pml` has two committers that make three swaps between them, a sweep and a reader. Any process can pause
anywhere, and a write that was sent can land at any time, twice, or never, which covers hedged twins. Spin visits its 2.8
million states in 5 s, and finds each of its planted mistakes. Four swaps did not finish in 100 s in an earlier form of the model, so longer
stories are left to the [simulation](simulation.md), which has five new planted bugs. The model has no pages, packs or restores.

## Wrong guesses

- **"A carried record is not a lost file" is not enough,** if it is asked of the index that is read after the 404. The
  record can be written, and the next swap made, in between. So the index is also asked before. The model has that mistake.
- **We expected to gain 20 ms and got 14.** Prewrites had hidden the receiver's read of the index, which is now in the way again. And a step
  lasts as long as the slower of two writes.
- **The first build's p99 was 10 ms worse than before.** A timer began a record whenever a write was a quarter late, which the slower
  of two often is. The pushes in it then missed the swap that would have carried them.
- **A server with no peers could starve.** Each of its pushes brought a newer head, whose record it began to write, so it never
  swapped, never lost, and never announced. Being overtaken during that write now counts as a lost swap.
- **Repair could skip the carried record,** we thought, since its absence is no loss. An independent check showed otherwise. A repository
  that falls quiet keeps its last record in the index, but the servers that saw it written have dropped those bytes. If the bucket
  then lost the record, they refused pushes and asked for a repair, which found nothing to do. Repair now writes it from the index.

Not built: hedged reads, since a busy server's later read of the index already answers for a slow one; and hedged uploads of packs.
