# Repacks get an allowance

Topic: upkeep.

2027-01-05. The findings stand. [repack-budget.md](repack-budget.md) closes what is left here, and the allowance is now [a share of that budget](upkeep-rules.md).

An independent check set out to break the [search for deltas](delta-search.md). It found no way to lose an object or to
serve a bad pack. A new randomised test stores objects many times, as deltas in opposite directions, under merges and
collections, and has stock Git check clones and thin fetches. It passed on 300 seeds, of which 12 are kept.

What it did find is that a push could cost its repack far more than it had cost to check. Tests reproduce each of these:

| the push | the repack | now |
|---|---|---|
| 2,000 children of a commit of 2 MiB, or of one with a tree of 2 MiB: 670 KiB | made 4 GiB of bodies, reading the parent for each child | the walk and the search have an allowance for reading |
| 2,000 small deltas on two bases of 2 MiB: 160 KiB | made 4 GiB, since verifying made the base again for each | a base is held while its deltas wait, and a push stores whole what is under a 32nd of its base, as Git does |
| 80 near copies of a file, all in the newest tree: 1.1 MiB | wrote 87 MiB, each copy whole | an allowance for growth |
| 100 deltas on a file of 1.1 MiB that is then collected | wrote 107 MiB, each whole | they rest on the first that is made whole |
| a delta on a file of 6 MiB, in eight repositories | eight folds waited for one turn, in the eight slots that every checkpoint needs | a costly fold gives up its slot first |

The first two grow with the product of count and size, so 32 MiB and 100,000 would have meant terabytes.

## Options

- **Refuse such pushes.** A large tree with many successors is legal, and the cost lies in work that is only an optimisation.
- **A cache that takes large bodies.** Objects that take turns among a few more bases than it holds defeat it.
- **Start again and only copy,** when a budget runs out. One large file would then cost a whole repository its order.
- **Stop searching, and keep the remaining stored deltas.** Chosen. The allowance for reading is 256 MiB, plus 40 times each
  object of up to 1 MiB and 8 times the rest. Rewriting the default branches of Flask, curl and Django read 716, 15,945 and
  14,412 MiB, about a ninth of their allowances, and their new entries took under a twentieth of that for growth.

## What is left

- The allowance is in proportion to the objects' sizes, and a small push may stand for 4 GiB. Its fold can take minutes, during
  which its own repository's checkpoint waits, and so do other costly folds and their repositories' checkpoints.
- A delta whose base is collected, or has become 50 deep, must be made again whatever the allowance. If each of many has a base of
  its own, they are all stored whole.
