# Upkeep: one rule for merging, one budget, and an import that is rewritten once

Topic: upkeep.

2027-01-05. This stands. It replaces the rule of [merge-policy.md](merge-policy.md) and the allowance of [repack-allowance.md](repack-allowance.md).
The figures are in [upkeep-costs.md](../measurements/upkeep-costs.md). All were taken at a load of 50 to 160 on 32 cores.

## Why upkeep of 500,000 commits did not end

It had written 3.8 GB in merges for a history of 2.1 GB, and was still at work after 33 minutes of CPU. We loaded it again and sampled the metrics.

- **An import was reversed while it was still arriving.** Its slices come more than 10 s apart, so the repository seemed quiet after each. That build
  had merged 1.57 GB, in 506 s, before the import ended. The default branch comes only with the last slice, so those rewrites knew of no newest version.
  They reversed nothing, and yet their packs were marked as reversed. Now nothing is reversed, or marked so, until the default branch exists.
- **The cut into runs of 1 GiB moved.** A rewritten run is smaller, so the next cut took it again with more behind it. (We read that in the code, and did not wait to see it.) Now a reversed pack of over 512 MiB is left alone.
- **Deriving had no end** while packs came faster than layers of the graph were made, and merges wait for it. With the same history pushed 250 commits at a time,
  there was no merge in 11 minutes, and a fifth of all CPU went on probing the filters of 170 packs. Now one pass makes about one layer for each pack that it first found.
- **A fold of a few large pushes searched for minutes,** with the checkpoint waiting. Now a fold of 65,536 objects only copies.

What is left is in proportion to the objects, of which this history has 6.9 million. One rewrite takes about 0.18 ms for each, on one core.
Git's own history takes about 0.15, derived files included. For scale, stock `git repack -adbf` took over 43 minutes of CPU on the generated one.

Not done: the layers of the graph that are made during an import are dropped by its rewrite. They serve reads until then, so we kept them.

## Merging

There were three rules: a growth of 8, a growth of 2 beyond 48 packs, and an exception for large packs. At 250 small pushes a second, each byte
was merged twice within 12 minutes. *Growth* is a merge's size over that of its largest input.

The new rule takes the run with the most growth, once that growth and the number of joinable packs add up to a constant. So it waits while packs are
few, and is less choosy as they pile up. Each cell is from a simulation of sizes alone: bytes written for a byte folded, the fold included, and the most packs.

| rule | 25 min, folds of 5.4 MB | 2 hours | a day | a day, folds of 2.5 MB | 2 hours of those, after 46 packs of 400 MiB |
|---|---|---|---|---|---|
| the three rules | 2.60, 18 | 2.92, 24 | 2.96, 98 | 3.68, 48 | 12.4, 48 |
| the best run, beyond 16 packs | 2.55, 16 | 2.86, 21 | 3.77, 75 | 3.69, 42 | 6.3, 36 |
| the same, beyond 32 | 1.82, 32 | 2.27, 34 | 2.87, 91 | 2.92, 52 | 6.3, 44 |
| growth and packs add up to 32 | 1.93, 21 | 2.78, 25 | 2.91, 71 | 3.59, 49 | 6.4, 43 |
| **to 40** | 1.91, 26 | 2.51, 33 | 2.89, 81 | 2.92, 56 | 6.4, 47 |
| to 48 | 1.92, 30 | 2.26, 39 | 2.88, 85 | 2.93, 54 | 6.4, 51 |

On a running server, merges went from 2.0 times the bytes pushed to 1.1. The price is about eight more packs at the peak. After some hours each byte is merged a second time, and never a third.

**An older snapshot pack lost** (f3108bb, taken out by 46b3d14). Replacing it when 1/32 of the tree has changed, and not 1/64, brought upkeep's writes from 3.5 to 3.0.
But the goal is met without it, and every depth-1 clone pays for the objects that the file lacks.

## One budget

The search had an allowance, with six constants of its own, inside a budget with others. The allowance already came to about a third of the budget. Now it
is exactly that, and both are `rewrite.Budget`. Verifying is unchanged. A small fold's search now stops sooner and keeps its stored deltas, where it used to spend the budget and start again as a copy.

No fault run had ever spent a budget. `TestSchedulesWithStarvedRepacks` gives most repacks of a storm none, or too little. In 200 schedules, 357 folds, 220 merges,
161 collections and one rescue fell back to copying, and no promise was broken.

## Records left in a quiet repository

A repository that fell quiet was swept only if its last work had rewritten 2 MiB. Whole files that were pushed, or committed through the API, are folded to far
less than their records. So a test with 2.3 MB of packs kept 7.8 MB until the weekly sweep. Now one of over 2 MiB is swept if 1/32 of its bytes are of the open generation.

## A window that needs a rewound index

A sweep deletes the copy of a hold whose fork needs nothing, asks the fork again, and puts the copy back if it was wrong. A reviewer noted that another sweep can miss the copy in between.
That matters only if a fork needs a key after a confirmed state of it needed none. In a log that goes forward it cannot:

- A fork that has not landed is made stale first, by closing its generation. Deleting, purging and restoring close it too.
- An undelete takes holds of its own, and a deleted fork's keys count as used for as long as it can be undeleted.
- A restore stores its files under new keys.

So it takes a fork's index that is put back by hand. That is now among the [limits](../../docs/recovery.md#after-a-rollback), and the code is unchanged. This was reasoned, not tested.
