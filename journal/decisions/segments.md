# The default branch is stored in sealed segments

Topic: refs and objects.

## The problem

At 15 GB a full clone waited 128 s for its first byte, and after `gc` it did not begin. Git's pack begins with the number of its objects, so all
of the answer had to be planned first, from every index. With a cache smaller than the indexes, a clone then read seven times what it sent, to look up the bases of deltas.
A *trunk*, which was a second copy of the default branch, helped only up to 512 MiB, and only if the cache could hold it.

## The floor

A clone has to read each byte once, and to hash it twice: SHA-256 to check the block, and Git's hash for the trailer. A connection to the store brings 90 MB/s, so 800 MB/s takes a dozen reads at once.
Before the first byte it needs the state, the packs' tails and a plan for what is not sealed: about ten reads in turn, or 0.15 s.

## The design

A segment is ordinary packs at the front of the list. The last of them has a record: the two commits between which it lies, its packs of large blobs by their content, and where its commits and trees end.
That record stays true whatever happens, so `PackList.Segments` only checks that the records form a chain. Repacks, collections, purges, forks, undeletes, repair and the bucket's copy got no new rule.
The one new entry, `Seal`, moves objects only towards the front. [The model](../../lab/model/segments.pml) checks it beside a rival, a force-push, a collection and a purge.

| option | outcome |
|---|---|
| Ranges of the packs of large blobs, as in the prototype | Not built. A collection would have had to condemn a segment with any pack that it names. A pack that is wholly on the branch is moved in unread, and a mixed one is split once, which also lets its garbage go. |
| Three packs for each segment, one for each type | Not built. One pack with two recorded offsets serves the same filters, and its graph is then in its own rows. |
| An entry that unseals | Not needed. A clone takes only the segments that its commits reach, and the next seal follows the last that the branch still has. |
| Segments that are never merged | Not built. A cold clone reads blocks in turn for each unsealed commit, so a seal is due after 16. At one commit a second that is 5,400 packs a day. Short segments are therefore joined once that makes them four times as large, and only full ones are never joined. |
| Sealing the ref's last pushes at once | A fold would keep a second copy of them, so commits in packs that are not yet folded wait. |

### What a clone's size depends on

Git's own history, 414,000 objects, was pushed in 17 slices and collected. One run each. All but the last two rows have segments of a quarter of the real size, so that there are several.

| | full clone, MB | blobless, MB |
|---|--:|--:|
| only copied, and deltas may rest on earlier segments | 185 | 91 |
| only copied, and a full segment has its bases | 202 | 93 |
| that, and searched for deltas on older versions | 164 | 81 |
| that, and searched with the newest versions whole | 140 | 69 |
| the same at the real size, searched after the seal (chosen) | 133 | 68 |
| f9f247db, which searches it all as one pack | 124 | 64 |

Having its bases made the second segment 23% larger. It keeps each chain of deltas within one pack, so a read of an old version does not go through all history, and it makes reversal free.
It is [given up where it adds over a quarter](lost-bases.md). Short segments do without, or each would have a whole copy of every file that it changes. The first row is had by ignoring `d.full` in `writeLast`.

A search of a full segment takes minutes, and clones would meanwhile plan more and more. So a seal only copies, and the search comes once the pushes have stopped.
It is an ordinary repack whose output has the same record. In all, the server took 157 processor-seconds for this history, against 125 before.

## What each change gains

100,000 commits of real shape, with 1,000 MiB of large blobs and 20,000 old refs: 1.7 GB. Each read has a new server of 4 cores, with a cache of 480 MiB, on the stand-in with S3's latency and limits.
They are single runs of `kedge-lab cold`, on a machine that was busy with other work.

| read | first byte, s | beside `gc` | in all, s | MB sent | MB read |
|---|--:|--:|--:|--:|--:|
| full clone | 0.21 | 0.21 | 2.1 | 1,374 | 1,379 |
| blobless clone | 0.20 | 0.19 | 0.5 | 159 | 164 |
| fetch from 3,400 commits behind | 0.36 | 0.38 | 1.4 | 43 | 95 |
| the same, with the usual plan for the rest of the client's segment | 4.07 | | 4.7 | 43 | 176 |

The full clone left 3 MB in the cache. [Before segments](cold-long-reads.md), on another history of about this size, those first bytes took 2.2, 3.4 and 2.5 s, and a full clone read 1.6 times what it sent.
A clone of Git's history, with 3,480 pull requests pushed in between as branches, passed `git fsck`, and had exactly the 794,417 objects that its refs reach.

A full clone went at 550 to 660 MB/s, short of the 800 that is wanted. We took the one goroutine that hashes and sends it for the limit, [wrongly](../measurements/monorepo-at-three-sizes.md). The loop has not been timed beside sealing.

## What it deleted

Trunks. Outside a large repository's segments: reversal, the search for deltas in merges of 16 MiB or more, their copies of bases, and the walk of first parents that merges shared.

## Wrong guesses

- **That a search for deltas gains a clone nothing.** At 15 GB it had taken 18 minutes for 0.4%. But the lab pushes good deltas, and Git sends a slice of real history with much of it whole.
- **That the usual plan would do for the rest of the client's segment.** It spent most of its time going back through the client's commits, to learn which bases that had. Within a segment the client has whatever is not sent.
- **That the packs of large blobs cost a lookup nothing.** One of up to 16 objects has no filter, and each of its rows was decoded and checked. That was a third of a far fetch's processor time, with only 20 such packs.
- **That a clone would have to go on object by object if its segment were swept.** Sweeps already spare the files of long answers. Before its first byte it begins again.
- **That merges could simply be given the packs after the segments.** They then took those for the first of the list, planned a reversal that the rewriter did not make, and `gc` never ended. A random history showed it.

## What is left

- `git fetch --unshallow`, exports, and filters other than `blob:none` and `tree:0` are planned as before.
- Sealing compares the trees of a large push twice: once to choose, and once for the segment's graph.
- A pack keeps its second forms if a segment takes under an eighth of it, if another job has claimed it, or if the server is killed before it has copied the rest. Collection drops those. After the import above they were 180 MiB.
- A far fetch reads about twice what it sends, since it reads rows and a graph, and its entries go through the cache.
- A repository whose pushes never stop has its segments searched only by a `gc`.
- Copies of bases stay for `verify`, and for the graphs of packs outside the segments.
