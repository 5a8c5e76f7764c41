# An independent check of a cold server's long reads

2027-01-09. On the real programs at 15061511, with the stand-in store, on a busy machine. It checks [step 1 of the large repository](../decisions/cold-long-reads.md). It found no wrong answer, and changed no code.

## What held

The made-up histories had 2,000 files, and 19 to 66 MiB in 1 to 19 packs. Readers had a wiped cache of 16 or 24 MiB. "The reads" are a full, a blobless and a depth-1 clone and a far fetch, each followed by `git fsck`.

| case | what followed |
|---|---|
| The snapshot pack is deleted, or has bits flipped in the bucket. | Pushes and the reads succeed. After `gc`, `verify` passes. |
| Bits are flipped in the cache's large files before each request. | The same, and the server logs its repairs. |
| Every read of the snapshot pack hangs, is cut, or gets 500. | A push, a far fetch and a depth-1 clone succeed. |
| A force-push and `gc`; a fork made before that; an undelete; a promoted copy. | Pushes and the reads succeed. A delta on a collected blob is refused, and the fork, which has the blob, accepts it. |
| A blob of the snapshot pack is purged, with and without a fork. | A delta on it is refused, and so is a tree that names it. No clone has it, and no pack or derived file has its id. |
| A server is paused at five depths into each read, while `gc` replaces and sweeps 18 of 19 packs. | All 20 reads succeed. |
| Three runs of steady pushes, two of them with forced ones, beside `gc` in a loop and two cold readers. | 801 pushes and 121 reads succeed, and all 97 collections end. Many exit with 3, for a clone that is being sent. |
| 200,000 commits, with a cache of 300 or 480 MiB. | Depth-1 clones and pushes succeed, also with a damaged cache and a damaged snapshot pack. A full clone of `main`, of 2.7 million objects, passes `git fsck --connectivity-only`. |

The store's counts showed which pushes read the snapshot pack. Few do just after a `gc`, so the cases of damage and purges were run again on a history with young chains of deltas on a large pack, where they do.

## What is slow

- **A push waits about 10 s for a snapshot pack whose reads fail without a 404,** although its packs can be read. It then does without.
- **A far fetch beside `gc` can read hundreds of blocks in turn,** if the cache is half the repository. With 300 ms added to each read, one made 500 reads in two minutes, and was right once the delay was lifted. Another was still being sent when its run was ended, and that run is not counted above.

## Not tried

`gc` beside pushes at 200,000 commits, a far fetch at that size, `--break-clones`, and Git's protocol v0.
