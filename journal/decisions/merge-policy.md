# When to merge packs

Topic: upkeep (replaced).

The rule that was chosen here has been [replaced](upkeep-rules.md). The problem and the method stand.

## The problem

Every byte that the primary rewrites is downloaded by every copy, so all repacking together may write at most five
times what was pushed. But a lookup may probe every pack, so they must stay few. Only adjacent packs can be merged,
since each prefix of the list is closed.

## Options

Small pushes are folded into one pack about every ten seconds, which costs one write of each byte. After that, a run
is merged if it is at least *growth* times its largest pack and at most 1 GiB. A growth of 1.5 is close to the
familiar rule that each pack be twice the next.

`go test ./internal/repo/maintain -run MergingWrites -v` runs the real chooser over sizes alone, with no collection. Each
cell is bytes written for a byte pushed, folds included, and the most packs at any time.

| growth | 30 min, 57 MB folds | 30 min, 2.5 MB folds | a day, 2.5 MB folds |
|---|---|---|---|
| 1.5 | 3.92, 14 | 6.02, 5 | 7.81, 29 |
| 2 | 3.27, 16 | 4.72, 6 | 6.03, 37 |
| 4 | 2.00, 35 | 3.33, 11 | 3.80, 84 |
| 8 | 1.99, 26 | 2.49, 18 | 2.93, 101 |
| 16 | 1.00, 180 | 1.92, 29 | 2.93, 59 |
| **8, but 2 beyond 48 packs** | 1.99, 26 | 2.49, 18 | 4.11, 48 |

Collection adds up to one more write of each byte, so the eager policies miss the target. A large growth strands packs
that cannot grow so much under the cap, which is what the last row's second rule is for. A pushed pack of 16 MiB or
more is not folded, and is merged only by the same rule as any other. That rule was later narrowed for large
repositories, which made the last cell 3.68, 48: see [cold-rebuild.md](../measurements/cold-rebuild.md).

## On a cluster

    kedge-lab bench --start kedge --servers 2 --pushes 250 --reads 333 --branches 5000 \
        --duration 420s --dev-arg=--retain=30s

One push in a hundred carries about 2 MB. The machine was shared and overloaded, so we leave out latencies. The bytes
are from `kedge_maintain_written_bytes_total`, read a few seconds before the end.

| run | folds | merges | collections, rescues | repacked / folded | all writes / pushed | largest index | failed |
|---|---|---|---|---|---|---|---|
| 480 s | 2,499 MB | 1,156 MB | 1,130 MB | 1.91 | 3.03 | 5,889 B | 1,117 |
| 420 s | 2,090 MB | 1,188 MB | 601 MB | 1.86 | 3.09 | 5,488 B | 0 |
| 150 s, `--scale reference --large-share 0.002` | 250 MB | 0 | 26 MB | 1.10 | 3.47 | 5,222 B | 0 |

No answer was wrong. The failures of the first run began at a stall in which our sampling script, too, got no turn for
two and a half minutes; we take the machine to be the cause. With 2 million refs, surveys took 17.5 s and rescues 5.4 s
of the run, its loading included. Every survey and rescue looks up every ref, which is the next thing to make cheaper.

A run of 30 minutes is still to be done. That counts level off is so far shown by
`TestBusyRepositoryLevelsOffByItself`: over ten minutes of a fake clock, at most 770 keys in the first half and 769 in
the second, and 8 packs in each.
