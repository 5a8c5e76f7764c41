# A cold server's long reads no longer crawl

Topic: refs and objects.

## The problem

A trial at 15 GB found reads that took minutes, or never began, on a cold server with a small cache. A depth-1 clone took 31 s once `main` was 100 commits past its snapshot pack.
A fetch from 3,404 commits behind took 144 s. After `gc`, a full clone did not begin. A `gc` beside pushes began its last layer of the graph five times.
This mends those in today's layout. Sealed segments are to replace most of it.

## The floor

A read of the store takes 10 ms, and a connection brings 90 MB/s. So the time is the number of blocks that are read *in turn*, times 13 ms. The old depth-1 clone made 4,700 reads, nearly all in turn.
Its floor is one download of the snapshot pack, 112 MB on 16 connections, which is under 0.2 s, and a few reads for the young commits.

## What was changed, and what each change gains

The counts are from the tests in `maintain/coldread_test.go`, each with only that change undone. The times are single runs on a busy machine.

| change | without it | with it |
|---|---|---|
| A request that has waited for four links of chains of deltas asks the snapshot pack first. It reads that by blocks of 1 MiB. | a push or a depth-1 clone reads packs 240 times | 31 times |
| The search for copies waits for 32 blocks at most, and looks only at the packs after the client's commits. | 196 waits | 32 |
| Indexes that load side by side count each other's room. | 81% of the cache pinned; the graph finds no room, and no clone begins | a quarter |
| A long read loads only the indexes in which it finds objects. | 325 MB read before a blobless clone's first byte | 230 MB |
| An index that cannot be pinned is still read ahead. | first byte of a far fetch in 5.1 s | 2.9 s |
| A layer of the graph is judged by the present state, and replaces a partial one. | `gc` fails after 40 tries | each layer is made once |

## Together

200,000 commits of real shape, 500,000 old refs, 5.9 million objects and 1.45 GB, with no large blobs. The graph covers `main`, whose last 80 commits are not in the snapshot pack.
Each read has a new server of 4 cores, with a cache of 480 MiB, on the stand-in with S3's latency and limits. Three runs of each build in turn, on an idle machine of 32 cores.

| read | f9f247db: first byte, s | MB read | now: first byte, s | MB read |
|---|---|--:|---|--:|
| depth-1 clone | 32.5, 33.2, 33.2 | 1,425 | 1.13, 1.17, 1.11 | 230 |
| fetch from 1,500 first parents behind | 18.5, 18.2, 17.8 | 776 | 2.51, 2.45, 2.48 | 306 |
| full clone, of 551 MB | 20.4, 21.1, 20.7 | 1,311 | 2.25, 2.24, 2.15 | 892 |
| blobless clone | 21.5, 21.4, 21.8 | 1,306 | 3.90, 3.42, 3.44 | 836 |
| full clone, with a cache of 140 MiB | none in 45 | 1,442 | 5.42, 5.58, 5.39 | 2,090 in 45 s, for half of it |
| a first push and fetch, in all | 0.91, 1.63, 0.71 | 101 | 0.67, 0.55, 0.63 | 78 |

## What is still slow

None of the targets of 1 s is met yet, and nothing was run at 30 GB.

- **With no graph,** a far fetch compares the trees of old commits, and those are in no snapshot pack. It took 15 s before and after, and reads each pack about once.
- **If the indexes outgrow the cache,** a full clone looks up the base of each delta that crosses packs, and reads seven times what it sends. A segment has its bases inside it.

## Wrong guesses

- **The trial's patch, which gave the snapshot pack only to clones that had mapped it.** A push or a far fetch would have had to download all of it. Read by blocks, it serves those too, and a warm server never touches it.
- **That it was enough to ask the snapshot pack from the fourth wait on.** A chain that had begun went on to its end, since older versions are not there: 87 reads. The reader now starts again from the top.
- **Loading an index after 64 uses.** That made first bytes slower than before, 6.9 s against 3.6, since each use was a read in turn. An index is now loaded at its first use, with more and more of those before it.

## What it costs

A push that takes a base from the snapshot pack does not read its chain, and so does not notice damage there. `verify` and repacks never take the shortcut.
If reads of the snapshot pack fail with anything but a 404, a cold push waits about 10 s for them, and then does without it.
A cold server can send a copied file again where a warm one would have found it.
