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
A derived file may take half of it, and is otherwise left out. We had missed that: an independent check gave a tree of 240 MB a disk of 200, and every `gc` failed before its sweep.

| option | why not |
|---|---|
| A limit that is chosen once, at the start | Other programs fill a disk later, and so do other servers of `kedge dev`. |
| Close descriptors, and open a file again for each write | By argument: it leaves the mappings unbounded, and a file of a wiped folder cannot be opened again. |
| Drop idle replicas at the moment that a block finds no descriptor | By argument: that is inside a read for which the replica to be dropped may be waiting, with its lock. |
| Refuse a scratch file of upkeep at the limit | A purge could then never end on a small cache. So one pack that outgrows the room still passes the limit. |

## What it costs

The loans hid a cache that is smaller than one pack and its bases. The tests of single steps gave them as much as the repository, and passed with a cache of a fifteenth.
With no loan they need that room from the cache: at 0.7 of the repository, three of six steps read it 6 to 11 times over, and `gc` 17 to 26 times. Those three are now expected failures, with a ceiling. Those tests have two to eight packs, which stand for segments of 256 MiB.
On 1.7 GB of real shape, `verify` had read 13 GB when it was stopped near its end with a limit of 614 MiB, after 500 s on a busy machine. With 256 MiB it had read 25 GB and done about half, and was crawling. It was not run with loans.
So the manual now asks for 2 GiB, and [the known issue](../bugs/open/gc-outgrows-its-loan.md) stays for less.

If every server's disk fails at once, a balancer now has none to choose, though reads and small pushes would still work.

## The heap over an hour

Two servers of d826cbcf had `--memory 512MiB --retain 1m` for 70 minutes, on four cores that other work often starved. They took 30 pushes and 30 reads a second on one repository, which was forked every 5 s.
Beside that were 5 loops, 2 creations and 2 clones a second on small ones. The heap was sampled each minute, after a collection.

| minutes | 5 | 15 | 25 | 35 | 45 | 55 | 65 | highest sample | most anonymous memory |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the first server, MB | 145 | 256 | 233 | 240 | 292 | 262 | 299 | 364 | 444 MiB |
| the second | 125 | 158 | 159 | 180 | 189 | 199 | 227 | 227 | 403 MiB |

Both stayed within the budget. The first levelled off after about 20 minutes. The second crept from about 175 to 200 MB in the last half hour, and was back at 152 five minutes after the load. So an hour does not quite show that it is level.
Nothing was changed for this. We took the forks' lists of packs, which grew from 6 to 49 MB, for memory that nothing counts. But they are counted, and stop at an eighth of the budget.
No answer was wrong. Nine of real Git's 874 loops timed out, the first in its own `unpack-objects` while the machine was overloaded, and none of the generator's 113,584.

## What it deleted

Loans: their account in the cache, the call in each of fourteen steps, and the guess at whether a collection needs one. The two rules for the size of a merge are one. Scratch files are counted for each folder, and not for the process.
