# Forks hold their parent's files, and then look again

Topic: around Git (replaced).

[Pins](pins.md) have replaced this.

A fork must not copy its parent's history, nor its two million refs. So it names the parent's packs and ref tables, and
the parent's sweep has to leave those alone, even after the parent is purged.

## Why a hold is not enough

The first idea was for the log to accept a hold only if its keys were still in use. It cannot: which ref tables a state
has depends on the checkpoint that each copy happens to have loaded, so servers would reach different verdicts. Tying the
hold to a generation does not help either, since a file can be superseded, and its sweep planned, within one.

So a hold is always accepted, and the forker then confirms that the parent still uses every key, as with a hazard
pointer. What falls out of use never comes back. If the keys are in use after the hold, no earlier sweep doomed them, and
every later one sees the hold. Forks of forks need nothing more: each key is held in the log of its owner, and the
parent's own hold covers it meanwhile.

## Letting go

The owner's collection looks at each fork. One that does not exist may only be slow, and no timeout can tell. So a hold
names a generation of the *fork's* log, outside which the fork is refused, and the collector closes that generation
before it releases anything.

Six safeguards were removed one at a time, and each time a test in `internal/repo/maintain/fork_test.go` failed: the sweep's
respect for holds, the second look, the closing, the fork's check of its generation, holds outlasting a purge, and
keeping tables until the fork has a checkpoint of its own.

## Cost

`go test ./internal/repo/maintain -run ForkCost -v`:

| parent | requests | bytes stored |
|---|---|---|
| 1 KiB, 2 refs | 9 | 604 |
| 20 MiB, 100,001 refs | 9 | 679 |

## A busy parent

A fork takes its refs from a checkpoint, and at first wrote one whenever the parent had changed (cbaa789). Under load
each fork's checkpoint replaced the files that the others had just held. Now the forks of a parent that keeps changing
wait for the checkpoint that its primary writes anyway.

60 forks, five a second through four servers of `kedge dev`, during
`kedge-lab bench --cluster FILE --pushes 250 --reads 50 --branches 5000 --duration 18s`:

| | forks made | fork p50 | worst | servers' cores | load on the machine |
|---|---|---|---|---|---|
| each writes a checkpoint | 59 | 5.2 s | 11.0 s | 2.51 | 205 |
| they wait for the primary's | 60 | 7.1 s | 12.2 s | 1.68 | 113 |

It was one run each, on a machine too busy to compare the benchmark's latencies. Waiting is no faster for the fork. It was
chosen because none failed, and because a reader can no longer make every copy of a busy repository load checkpoints.
