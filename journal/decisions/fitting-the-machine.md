# A server fits its machine, and upkeep borrows no disk

Topic: storage and the cluster.

2027-01-10.

## The problem

An independent check ran servers with default flags.

- Five clones filled a disk of 256 MB with blocks. Nothing was evicted for an upload, so every push that needed a temporary file was refused from then on.
- Each cached file kept a descriptor. With a limit of 1,024, fetches of 1,200 small repositories left none for connections.
- `/readyz` said "ready" throughout.

And at 30 GB, `gc` took the folder to 3,827 MiB with a limit of 3,070. A step could borrow 2 GiB beyond the limit for its blocks, and its scratch files came on top.

## What was chosen

**One capacity** is for blocks, memos and scratch files: the limit, or seven eighths of what the disk would have free without them. It is worked out each second, and before each write to a scratch file, which evicts what no longer fits.
Several servers on one disk settle at seven times what is left free each.

**Open files** get a quarter of the limit on descriptors, and at most 32,768, since each is also one of the 65,530 mappings that Linux allows. From three quarters of that, idle replicas go, oldest first. At the bound, further blocks go to memory.

**`/readyz`** fails if a temporary file cannot be written, or if pushes could have under 16 MiB. What uploads have taken counts as room, so no tenant can cause that.

**Upkeep plans by the capacity.** No merge is larger than an eighth of it, and the drafts of all jobs have about that much together. One that is larger is made alone. Folds and short seals never wait.

| option | why not |
|---|---|
| A limit that is chosen once, at the start | Other programs fill a disk later, and so do other servers of `kedge dev`. |
| Close descriptors, and open a file again for each write | By argument: it leaves the mappings unbounded, and a file of a wiped folder cannot be opened again. |
| Drop idle replicas at the moment that a block finds no descriptor | By argument: that is inside a read for which the replica to be dropped may be waiting, with its lock. |
| Refuse a scratch file of upkeep at the limit | A purge could then never end on a small cache. So one pack that outgrows the room still passes the limit. |

## What it costs

The loans hid a cache that is smaller than one pack and its bases. The tests of single steps gave them as much as the repository, and passed with a cache of a fifteenth.
With no loan they need that room from the cache: at 0.7 of the repository, three of six steps read it 6 to 11 times over, and `gc` 17 to 26 times. Those tests have two to eight packs, which stand for segments of 256 MiB.
So the manual now asks for 2 GiB, and [the known issue](../bugs/open/gc-outgrows-its-loan.md) stays for less.

If every server's disk fails at once, a balancer now has none to choose, though reads and small pushes would still work.

## What it deleted

Loans: their account in the cache, the call in each of fourteen steps, and the guess at whether a collection needs one. The two rules for the size of a merge are one. Scratch files are counted for each folder, and not for the process.
