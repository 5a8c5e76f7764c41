# Repacks search for deltas, and the order rule replaces the depth rule

Topic: upkeep.

2027-01-05. This decision stands. It supersedes the depth rule in [pack-format.md](pack-format.md).

## The problem

Kedge kept every object in the form in which it came. A hundred versions of a file that were pushed whole made a clone 18 times
stock Git's, and a history that was committed through the API 5.6 times. After ordinary pushes the oldest version was the whole
one, so the newest, which everyone reads, was the dearest. The depth rule forbade the cure: a repack could make no object deeper,
since a push in flight might have counted on its base's depth.

## The rule

Some form of a delta's base lies strictly earlier in the list of packs. So its first form does, and chains of first forms end.

- **A push** needs its bases to exist, however they are stored. It is appended, so they are earlier.
- **A merge** keeps every object, and writes a base before its deltas. Packs of large whole blobs only move to the front.
- **A collection** rescues a later delta's base only if no earlier pack has it. It used to rescue shallower copies too.
- **A fork, an undelete and a restore** copy the list or append to it.
- **A new base in an earlier pack** must be live, as for a push. If the generation closes before the repack is logged, the
  earlier packs must be unchanged.

The first plan was for readers just to follow first forms. That fails wherever a set is not the list: a replica that holds old
and new packs at once, and a push, which looks at live packs before condemned ones. There a revert, stored as a delta on the
version that it undoes, closes a circle. Ordering each such set with care was one option. The other, which was built, is that a
reader tries first forms, then others, and none twice. It then reads whatever can be rebuilt at all, and order is only for speed.

The price is that a row's depth is now a hint. A chain is at most 50 long when written, and can gain 50 for each earlier pack in
it that is rewritten later, until its own pack is.

## The search

One writer serves folds, merges and collections, in place of two. It compares each commit with its first parent, oldest first,
which gives every object a path and its neighbouring versions. A stored delta is kept unless its base is needed by fewer readers
(the newest tree, then the default branch, then the rest) or, in a reversed pack, is an older version. Other objects are tried
against their neighbours, eight recent objects of like name, and the last shallow one, so a full chain restarts from a delta.

| MB, and seconds of CPU | as the host packed it | `git pack-objects --no-reuse-delta` | Kedge | Kedge again, unchanged | verifying |
|---|--:|--:|--:|--:|--:|
| Flask | 11.9 | 7.0; 2.9 s | 6.9; 1.3 s | 0.4 s | 0.4 s |
| curl | 126 | 86; 65 s | 66; 13 s | 4.0 s | 4.3 s |
| Django | 289 | 165; 92 s | 155; 20 s | 7.6 s | 6.7 s |
| Git | 318 | 143 | 127; 31 s | | |

That was with a search among commits too. It saved 1 to 2% of the pack and made a third of the commits deltas, so it went.

**Which packs are reversed.** If every pack had its newest versions whole, a clone would carry a whole copy of each busy file
from each pack. So only the first pack, or one of 128 MiB, is reversed. Young ones get forward deltas, thin if need be, at their
first fold. A busy repository merges as before. A quiet one is reversed once a fifth of it is young, which writes each byte at
most five times more, and then sweeps what that replaced.

**Verifying** rebuilds each entry and hashes it, along the trees of deltas, so each is inflated once. Later packs' deltas on
the run are rebuilt too. Three planted bugs (a wrong offset in the encoder, a circle of deltas, an object left out) lose nothing.

## Measured

On a shared machine of 32 cores at a load of 50 to 100, each once. Trust bytes and CPU, not times. Not measured: the generated
history of 500,000 commits, the empty cells below, and what upkeep does to the loop's p99.

    kedge-lab reads --start KEDGE --seed 1 --history PATH --arrival ARRIVAL --refs 0 --kind full --settle 15s

| a full clone's bytes, against stock Git | imported | pushed, 250 commits at a time | pushed singly | API |
|---|--:|--:|--:|--:|
| Flask | 0.97 | 0.96 | 1.00 | 0.91 |
| curl | 0.67 | | 0.63 | 0.60 |
| Django | 0.79 | 0.82 | | |
| Git | 0.80 | 0.79 | | |
| generated, 30,000 commits | | 0.75 | | |

- **The bucket**, 100 s after curl was pushed at once, untended: 87 MiB with derived files. Stock's pack alone is 84.
- **`gc`** of that took 4.1 s of CPU, and 0.05 s each time after. The log records that a collection left no garbage. After any
  change or expiry it marks everything again.
- **Upkeep at 250 pushes a second** on curl (`kedge-lab bench --scale reference --servers 2 --duration 72s`) took a tenth of a
  core. All writes, the log's too, came to 1.9 times the bytes pushed, and 4.8 with `--large-share 0`. No large merge fell in the 40 s that were profiled.
- **Checking a pack** took 0.8, 11, 19 and 28 s of CPU for the four histories, and `git index-pack --strict` 1.6, 25, 38 and 54.
  A push of 2.1 GB and 570,000 objects peaked at 115 MiB of heap. Neither needed a change. The upkeep after that push reached
  974 MiB, with the server's cache of objects, which may take 512.

## A fold that is behind copies

On three separate servers of 4 cores, a minute at 900 pushes a second left upkeep behind for good. One fold took the whole backlog,
and spent minutes and 5 GB rebuilding deep chains to verify them, while 100,000 more packs arrived. The checkpoint waited behind it, so restarted
servers failed requests too. Before the search existed, folds had kept up at 2,400 a second.

From 3,072 loose packs on, a fold now copies each entry as it is. Verifying compares bytes: the same delta on the same base, which lies
earlier, gives the same object. The next merge does the search. The same overload then peaked at 10,516 packs.

## Wrong guesses

- Folds first had a cache of their own, of 24 MiB. With 3,000 busy branches each fold took 12 s, rebuilding chains that the pushes
  had just read. With the server's cache it takes about one.
- Restarting a full chain from its path's first version left a whole copy after each move of a file, whose first version is deep.
- Reversing a fork rewrote the packs that it shared with its parent. Borrowed packs are now left alone.
