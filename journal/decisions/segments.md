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
| Segments that are never merged | Not built. A cold clone reads blocks in turn for each unsealed commit, so a seal is due after 16. At one commit a second that is 5,400 packs a day. Short segments are therefore joined once that makes them four times as large, and only full ones are never written again. |
| Sealing the ref's last pushes at once | A fold would keep a second copy of them, so commits in packs that are not yet folded wait. |

### Should a segment have its bases?

Git's own history, 420,000 objects, was pushed in 17 slices and collected. Segments were a quarter of their real size, so that it has several. One run each.

| | full clone, MB | blobless, MB |
|---|--:|--:|
| deltas may rest on earlier segments | 185 | 91 |
| a full segment has its bases (chosen) | 202 | 93 |
OLDROW

The bases cost 23% of the second segment here, and less at the real size. They keep each chain of deltas within one pack, so a read of an old version, or `verify`, does not go through all history.
Short segments do without them, or each would have a whole copy of every file that it changes. To try the other way, ignore `d.full` in `writeLast`.

## What each change gains

RESULTS

## What it deleted

Trunks. In a large repository, reversal, the search for deltas in merges of 16 MiB or more, their copies of bases, and the walk of first parents that merges shared.
The trial at 15 GB had found that those merges took 18 minutes, and shrank a clone by 0.4%.

## Wrong guesses

- **That the usual plan would do for the rest of the client's segment.** It spent most of its time going back through the client's commits, to learn which bases that had. Within a segment the client has whatever is not sent.
- **That the packs of large blobs cost a lookup nothing.** One of up to 16 objects has no filter, and each of its rows was decoded and checked. That was a third of a far fetch's processor time, with only 20 such packs.
- **That a clone would have to go on object by object if its segment were swept.** Sweeps already spare the files of long answers. Before its first byte it begins again.
- **That merges could simply be given the packs after the segments.** They then took those for the first of the list, planned a reversal that the rewriter did not make, and `gc` never ended. A random history showed it.

## What is left

- `git fetch --unshallow`, exports, and filters other than `blob:none` and `tree:0` are planned as before.
- Sealing compares the trees of a large push twice: once to choose, and once for the segment's graph.
- A pack from which a segment takes under an eighth keeps its second forms, until a collection copies it for other garbage. So does one whose server is killed between the seal and the copy of its rest.
- Copies of bases stay for `verify`, and for the graphs of packs outside the segments.
