# The slow routes, and a benchmark of all of them

Topic: around Git.

## The problem

An independent workload found routes that took 4 to 27 times as long as their peers. Nothing of ours timed them.

`kedge-lab routes` now times every route and command, and a test at the root fails if one has no case. `kedge-lab reads` stays, for another question: the CPU and bytes of each kind of fetch.

## Results

One server, its store and the client shared 3 cores of a busy machine, with data on a tmpfs, 10 ms a read and 30 a write. The peer is Git 2.56 on the same disk, with a commit graph.
*Go* is the main branch of golang/go, of 69,678 commits, and *wide* is generated, with 100,000 files and 20,000 refs. Before is 46cfb552. The two builds did not run in turn, and like runs differed by up to a fifth.

| ms: the first run; later ones | before | after | peer |
|---|--:|--:|--:|
| a commit by its short id, Go | 252; 284 | 93; 11.5 | 4.8, and 10 for the read of the index |
| a recursive tree, wide | 1,552; 1,471 | 461; 287 | 191 |
| all refs, wide | 275; 271 | 80; 60 | 30 |
| a comparison over 3,000 commits, all pages, Go | 19,568; 17,748 | 3,056; 1,384 | 1,690 |
| export, Go, once | 95,186 | 27,824 | a clone 23,870 |
| 500 LFS objects of 2 KiB: down | 4,819 | 2,292 | Gitea 1,200, from the independent workload |
| the same, **up** | 12,125 | **10,698** | Gitea 2,800, likewise |
| the same, up, with `lfs.concurrenttransfers=64` | | 2,549; 2,991 | |
| the same, by `kedge import`; `kedge export` | 13,713; 22,244 | 2,639; 783 | |

## What each change gained

**Short ids.** An index is a hash table, so each request read every row. Now each run of rows gets a sorted list of its commits, which the object cache keeps: 284 ms to 11.
Checking 1,024 rows at once took the first request from 234 ms to 93. That one still grows with the repository, once for each pack and server.
A stored list would end that, at the price of a new format. Hashing an id by its first 28 bits would let a client choose objects that share a bucket.

**Trees and refs.** The 100 pages of a tree each waited 11 ms for the index. Pages of 8,000 entries took 360 to 430 ms in all, and pages of up to 50,000 took 287.
Of the rest, a third is JSON and a third is looking up sizes. A later page cannot skip the read, since its repository may have been deleted.

**Comparisons.** Each page related the commits, tried the merge and found the renames again. All three depend only on object ids, so the object cache keeps them.
Each has its own bound on work, or one request could leave a poorer answer for another. Long walks also read the commit graph now. These were not timed apart.

**Export.** A checkout follows an LFS pointer that is padded to any length, so the export had `git cat-file` rebuild every object.
Skipping long blobs would lose such objects from a backup. But eight bytes rule out nearly every blob, and nearly every delta begins with new bytes or with its base's first.
So `pack.BlobStarts` finds those without rebuilding anything, and only the blobs that remain are read.

**LFS, down.** Each object cost a read of the index, a listing for its size, and a read. A link now has the size, and a small object that has its hash needs no listing.
A batch also lists 50 objects at once, not 16. Git LFS moves 8 at a time, so the floor is 63 rounds of two reads, or 1.3 s.

## The miss: LFS, up

Git LFS keeps 8 uploads open, and each is answered only once it is durable. So 500 take 63 rounds, and twice Gitea's time allows 89 ms for each.
A round is a read of the index, the object's write, a swap that dates it, its read-back, and the swap that commits: 110 ms. One upload alone takes 126, and eight take 146, since they wait for each other's swaps.
They do share those swaps. Dropping a second read of the index gained a tenth. With 64 at a time the target is met, and Kedge's own commands move as many.

- **Not built: read the object back after its entry.** That saves a swap, and would still miss at about 95 ms a round. After a rollback and a crash, the log could name an object that is not there.
- **Not built: carry a small object in its record,** as a push's pack is. A round would be one read and one write. Sweeps, forks, verify and repair would all have to know a second place for an object.

## Also

- `git.CompareTrees` pairs the entries of two trees, for browsing, ingest, landing and repacking, which each did so by themselves. A fetch keeps its own, which compares with several parents at once.
- `walk.Queue` replaces three heaps of commits. A fetch's stays, since it also queues places.
- The benchmark's next worst are an undelete that follows its deletion at once, which waits for a checkpoint and takes 0.95 s and 10 swaps; `verify` of the wide tree, at 2.3 to 2.7 times `git fsck`, of which half checks derived files; and the 27 ms that the program takes to start, of which 10 load the console's lexers.
- On Go's history, 40 random comparisons and `~N`, a diff of 2,732 files with 241 renames, and the whole tree all agreed with Git's.
