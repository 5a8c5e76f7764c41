# The packs of a burst are folded after it ends

Topic: upkeep.

2027-01-05. This stands. It follows up an open point of [flow-under-load.md](../measurements/flow-under-load.md).

## The problem

At 2,000 pushes a second, servers on separate machines had 49,000 to 92,000 unfolded packs, and once those stayed after the load had ended.
We blamed the store's full disk. But packs also stay with a sound store.

A round is a fold and then a checkpoint, and one is due when enough lies *after* the checkpoint. What is pushed during a fold is too late for
that fold, but lies before its checkpoint. If the pushes stop then, nothing is due, and those packs stay in every replica's memory and in the
checkpoint until 64 more entries come. The longer the last fold, the more are left. On one machine, 1,531 packs stayed until the next run, and
after another run 726 were there a minute later. Two more runs drained: a round began after the last push, or a fold was overtaken and began again.

## Options

- **The work on a quiet repository begins with a round, if the loose packs alone call for one.** Chosen. It reads them from the log's state, so it
  also tries a failed fold once more. It costs one read of the index, and the packs wait for 10 s.
- Checkpoint the state that the fold saw. That checkpoint would list all the packs that the fold has just replaced.
- Count loose packs in the index, or have the worker remember them. One changes a format, and the other is lost with the server.

`TestPushesDuringTheLastFoldAreFoldedToo` holds a fold's upload until a burst has ended, and counts the loose packs. It found all 64 before, and none now.

## Measured

Two servers, each pinned to 4 cores of one machine, with the store on a memory disk, and curl's history. Each row is one run of
`kedge-lab bench --field --quiet --steady --even-servers --large-share 0.001`. Beyond about 1,300 pushes a second, these servers refuse the rest.

| offered, a second | branches | accepted | packs at the peak | later in the run | after it |
|--:|--:|--:|--:|---|---|
| 800, for 50 s | 5,000 | 805 | 8,291 | 700 to 4,000, level | the next run began |
| 2,000, for 50 s | 5,000 | 1,298 | 9,837 | 1,500 to 6,700, level | 1,465 were left, and 26 within 15 s |
| 2,000, for 30 s | 30,000 | 1,222 | 34,174 | rising behind the first fold | 5,842 were left, and 6 within 15 s |

A fold that copies takes about 3,400 packs a second, on an overloaded server too. So folds should keep up until somewhat below that rate.
We could not offer it here. With the usual share of large pushes, which is ten times this one, it will be lower.

## Wrong guess

We suspected the turns that upkeep now takes. But a fold had 70% of a core on the overloaded server. The high peaks here came from
the first fold of a run, which took 16 to 27 s. Creating 30,000 branches pushes their commits in a few hundred packs, and a fold that has fewer than 3,072
packs searches for deltas, however many commits they hold. With 5,000 branches that fold took 5 s.

## Left open

- A fold that has begun to search does not give way to a burst, and the checkpoint waits for it.
- One fold was overtaken after about 20 s, as a merge ended beside it, and began again.
- If the primary dies before the repository is quiet, or the extra fold fails too, the packs wait for more pushes, or for a read that lacks derived files.
- The runs on separate machines have not been repeated.
