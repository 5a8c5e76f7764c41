# Each pack has its own commit graph, in its index

Topic: refs and objects.

This replaces the layers of [an earlier entry](commit-graph.md). What a graph lists for each commit is as before.

## The problem

A layer was a file of its own, and named each object by its place among the rows of *all* packs. A merge changes those places, so it dropped every layer from its inputs on.
In a trial at 15 GB, one `gc` made the graph three times, in 28 of its 56 minutes. Between a merge and its layers, a full clone did not begin in 170 s.
Four patches had grown around that: layers carried over a merge, one merge at a time; partial layers; a rule for which packs would last; and a graph before any `gc`.

## What was chosen

A graph names an object by its row in its own pack, or else by its id. That is a fact about the pack alone, so nothing can outdate it.

| where it could be kept | for | against |
|---|---|---|
| A file of its own, named by the pack's entry | An old pack gets one for 3% of its bytes. A lost one is no loss. A fork can make its own. | One more write for each fold, so small repositories need a threshold. Pins, purges, sweeps, repair and the copy must each know of it. It needs a reader by blocks. Not built. |
| **A part of the pack's index** | No key, link, entry or request. The block sums cover it, and it is read, checked and repaired as rows are. The log's code did not change. | To add one is to copy the pack. Damage to it in the bucket is damage to the pack. |

Collection deletes on a graph's word. So what a fold lists from trees is checked by a second comparison, which shares no code with the first. Every graph is read back from the finished pack, and compared by ids with what was meant.
A fold that is behind makes none, and neither does one whose budget has run out. The next merge makes up for that. One job copies the packs that no repack is about to take.

## The floor

A graph costs one comparison of trees for each commit, once in the commit's life, and the second comparison that checks it. A plan costs one bit for each change.
But a row of a pack need not be its object's first form, and to send two forms breaks a clone. A layer had that settled when it was made. A graph cannot, so each row that a plan marks costs a probe of the earlier packs' filters.

## The figures

100,000 commits of real shape and 200,000 old refs, loaded by f9f247db: 2.8 million objects, in 20 packs of 718 MB. Each read has a new server of 4 cores with a cache of 480 MiB, on the stand-in with S3's latency and limits.
These are single runs on a busy machine. Nothing was run at 30 GB, or on a real history.

| | layers, of f9f247db | graphs in packs |
|---|---|---|
| stored | 29 MB | 32 MB, before forward deltas |
| to make them | 59 s for the 1.7 million objects that had none | 99 s for all, on one processor; 727 MB read and 751 MB written, since each pack is copied |
| after a merge | none, from its inputs on | all |
| full clone, with no segments: first byte | 0.69 s | 1.8 s |
| the same, once the branch is sealed | | 0.2 s |
| fetch from 2,405 commits behind, in all | 2.4 s | 2.3 s, sealed, and before segments had a plan of their own for that |

**So where layers were complete, and there are no segments, a long plan is slower than it was.** That is the price of the probes. The rows of the first pack and of segments need none.

What each change gains by itself:

| change | without it | with it |
|---|---|---|
| Probe only the earlier packs, and do not look the row up in its own. | 2.8 s of CPU to plan 1.5 million objects | 1.2 s |
| Forward deltas in every large or newly read pack, and not only in reversed ones. They add 5% to the time of sealing. | that far fetch takes 4.9 s, and reads 247 MB | 2.3 s, and 163 MB |

The loop, at the reference load for 20 s, on an idle machine of 32 cores. Three runs in turn of 02071127 and 2d578a28, which differ only by this:

| | before | after |
|---|---|---|
| p50, ms | 124, 117, 116 | 116, 118, 117 |
| p99, ms | 219, 166, 161 | 158, 173, 171 |
| cores in the servers | 8.5, 5.1, 5.3 | 5.0, 5.5, 5.0 |
| requests of storage a second | 808, 792, 809 | 798, 794, 802 |
| p99 of depth-1 clones, ms | 2,830, 383, 570 | 403, 1,122, 1,156 |
| the bucket at the end, MiB | 639, 600, 582 | 803, 791, 784 |

The machine was disturbed in the first run, and the generator's memory held clones back in all runs but the second. We take the larger bucket to be the import's packs, copied and not yet swept, but did not look.

## What was deleted

The making, carrying, checking and reading of layers; partial layers; the rule that one merge lands at a time; and the guesses at which packs would last. Old `Derive` entries are judged as before, and their layers are dropped at level 9.

## What was to be deleted, and stays

**Loans of disk.** Commit bb707362 removed them. The tests of small caches, which have a fifteenth of the repository and so less than one pack, then gave:

| times that the packs were read | with loans, at most | without |
|---|--:|--:|
| `gc` | 6 | 596 |
| `verify` | 12 | 209 |
| single steps, such as a merge | 3 | 23 to 2,902; two had not ended in 80 s |

That was before collection marked from graphs. But `verify`, a purge and any lookup in a large index still go to and fro, and a job's own scratch files can take all of a larger cache's room.
So the cache's folder can still pass its limit. To end that, each job's scratch files must first be bounded by the limit.

## Wrong guesses

- **That forward deltas matter only where the newest versions are whole.** A chain also begins again at every fiftieth version. A cold server rebuilt each of those objects' bases, a block at a time.
- **That a pack's needs and its stray trees lead to all that it reaches.** A commit whose changes are not listed needs its tree read too, even if another commit lists that tree.

## What it costs

- At level 8 this build neither reads layers nor may write graphs. So long reads compare trees until the level is raised and the packs are copied.
- A fork has graphs only in the packs that had them when it was made, and in its own. A `gc` copies its large borrowed ones.
- One probe in 250 passes a filter falsely, and may wait for a block of an old pack's index. For 2,000 branches here, a cold plan took 0.9 s. With ten times the objects it may matter.
