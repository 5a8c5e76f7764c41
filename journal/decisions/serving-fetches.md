# Serving fetches and clones

Topic: refs and objects.

The chunks here no longer stand: a [snapshot pack](snapshot-pack.md) replaced them. Nor do the remembered marks of full clones: a
[commit graph](commit-graph.md) replaced those. The rules for "ready" and for thin packs [have changed too](fetch-sizes.md).

## The problem

A busy repository gets about 285 incremental fetches and 17 depth-1 clones a second, nearly each for a commit that
nobody has asked for before, while its list of packs changes every few seconds. Stock Git needs 31 ms of CPU for the
first kind and 1.9 s for the second: tens of cores. A cache of whole answers would hardly ever hit, and a
cache of positions in packs would be outdated by every repack.

## How it was measured

    go test ./internal/git/upload -run '^$' -bench Monorepo/kedge -benchtime 100x
    go test ./internal/git/upload -run '^$' -bench Monorepo/stock -benchtime 5x

The repository has 100,000 files and 20,000 commits in one pack, and 4,000 thin packs of one commit each on top. Stock
Git 2.39.5 has the same commits in one pack with bitmaps. Every request wants a different commit. The answer is counted
and thrown away, so no socket is included. The figures are CPU time, garbage collection included, on a 32-core Xeon
with SHA instructions that other work was using too: repeated runs differ by about a tenth.

| request | Kedge, ms | its first, ms | stock, ms | Kedge, bytes | stock, bytes |
|---|---|---|---|---|---|
| fetch of one commit | 0.26 | 0.9 | 31 | 2,596 | 2,520 |
| fetch, 100 commits behind | 1.1 | 24 | 58 | 162,707 | 171,056 |
| depth-1 fetch, client has the parent | 0.07 | 0.3 | 134 | 1,935 | 1,658 |
| depth-1 fetch, 10 behind | 0.49 | 1.0 | 138 | 15,098 | 13,553 |
| depth-1 fetch, 100 behind | 1.7 | 25 | 163 | 110,977 | 116,658 |
| depth-1 clone | 115 | 375 | 1,906 | 95,976,737 | 96,022,110 |
| the same, blobless | 11 | 98 | 349 | 3,974,154 | 3,953,866 |
| full clone | 248 | 1,834 | 906 | 128,988,676 | 128,977,351 |

"Its first" finds every memo of upload-pack empty. The rows run in order and share the cache of inflated objects, so the
depth-1 fetches find trees that the first two rows read. Stock's mean is over 5 commits and Kedge's over 100, so the
sizes of the small packs are not of the same commits.

## Choosing objects: a list or a bitmap

Both were built, and both stayed. A *plan* lists what each commit changed against its parents. A *sweep* marks a bit
for each stored object, and takes away the marks of the client's trees. One way would be less code, so the sweep was
tried for everything (make `suitsPlan` return false):

| CPU, ms | plan | sweep |
|---|---|---|
| fetch of one commit | 0.26 | 85 |
| depth-1 clone | 115 | 153 |
| the same, blobless | 11 | 57 |

A sweep visits two whole trees to learn that a dozen objects differ. A plan, on the other hand, holds tens of bytes for
each object, which a history of many millions cannot afford. So plans serve what is frequent, and give way to a sweep
past 10,000 commits or 100,000 changed objects.

## Depth-1 clones

The pack's trailer is a SHA-1 of all that is sent, and that alone is about 70 ms here. The question is how little can be
added to it.

The starting idea was to remember each subtree's bytes. But equal files in different folders must be sent once, so a
subtree's bytes depend on what came before it, and folders can be of any size. So the tree is first flattened into a
list of distinct ids, from remembered listings, and the list is then cut after every id whose last byte is a multiple of
64. Two snapshots are cut at the same places, a changed file disturbs only its own chunk, and a chunk's bytes are kept
on disk under the hash of its ids. Nothing in the key or the value refers to a stored pack.

| CPU, ms | depth-1 clone | blobless |
|---|---|---|
| no chunks: look up and copy each object (`writeChunk` always calls `makeChunk`) | 184 | 20 |
| chunks of 16 objects (`meanChunkObjects`) | 124 | 9.6 |
| chunks of 64 | 112 | 11 |
| chunks of 256 | 121 | 14 |

The wrong guess was that the sweep would be hopeless here. At 153 ms it beats the lookups, because it reads the pack
from front to back. Its weakness is the walk, which the blobless clone shows.

Through a real server and a loopback socket (`kedge-lab cost --scale reference --refs 1000 --branches 500`, on an
overloaded machine) a depth-1 clone took 164, 180 and 245 ms in three runs. The profile of the last: SHA-1 41%, writing
to the socket 19%, reading chunks 12%, making the list 12%.

Not built: resuming SHA-1 from a remembered state. The pack starts with its count of objects and every commit changes
files anywhere, so packs would share a long prefix only if they were padded with objects that the commit does not hold.

[Later](sending-less.md), an outline replaced the walk, and chunks were sent without a copy.

## Full clones

Walking the history is most of a full clone: 1,563 ms without anything remembered (skip `Ladder.climb`), and 248 ms with
the marks of an earlier clone.

Marks are positions in packs, so the difficulty is keeping them through repacks. Each object is marked in the *oldest*
pack that holds it. Since every prefix of the pack list is closed, the marks in the packs before the first replaced one
still lead only to one another, and can be kept as they are. The walk finds the rest again, and young packs, which change
most, hold least. `TestClonesSurviveRepacking` fails if any form but the oldest is marked, if marks outlive their pack,
or if they are used for a commit that the wanted one does not reach.

The first full clone on a server, and the first after its oldest pack is rewritten, costs twice what stock Git does with
bitmaps made beforehand. Its profile is flat (inflating, applying deltas, lookups, comparing trees), so curing that means
storing marks beside the pack.

## Negotiation

Each round costs a confirming read of the index, so "ready" is sent by stock Git's rule (every want descends from a
commit that the client named) and also whenever 32 commits or fewer are left to send. That covers the branch that forked
before the client's 16 newest commits, and the depth-1 client, each in one round.

## Where packs differ from stock Git's

- A client that sends a filter never gets a thin pack, since it may lack the base. A differential test first showed this
  as an object "missing" from Kedge's client: a blob over the filter's limit that only stock's client held.
- In a depth-1 clone a delta is kept only if its base is in the same chunk. A tree with many near-copies in different
  folders gives a larger pack than stock's. The generated one has none, so this is not measured.
- A plan does not notice that the client already has a copied folder or a reverted file. It does notice renames.
