# In a crowd, requests borrow from keepers

Topic: storage and the cluster.

2027-01-10. [At full size](../measurements/where-the-time-goes.md) the slowest 1% of posts waited 169 ms for files, of fetches 316, and of push listings 49.
A server with one request a second keeps under a minute of the log, and branches outlive that. It then reads a block of 256 KiB for each row, and for each link of a chain, one after another.

## What an independent study found

Its rig had three busy servers, and 15 to 18 with a 400th of the load each. Each row is one run of about 800 loops, in minutes 7 to 11.

| waits in series: p50/p90/p99 | push | fetch | loop | KiB a loop |
|---|---|---|---|--:|
| unchanged | 1/6/16 | 0/8/23 | 1/14/35 | 1,443 |
| keep more of the folded packs, read the snapshot pack ahead, and read no needless have | 0/2/12 | 0/1/11 | 0/3/21 | 426 |
| one keeper that sends bodies | 0/2/5 | 0/7/12 | 1/8/14 | 262 |
| that, and no needless have | 0/2/4 | 0/1/2 | 0/3/5 | 246 |

Keeping more decayed once branches outlived it. A keeper with a cache of 448 MiB thrashed, and a paused one cost 250 ms. Fetches outside loops gained nothing.
Handing whole requests to one server was not built, since a push's outcome would depend on a peer. That prototype is 8b3892c1.

## The decision

- **A keeper lends rows and entries too.** With bodies alone, a push still waited for the rows of the files that it replaced, and a fetch for each entry that it sent.
- **It rehearses a small fetch.** The first call carries the wants and haves. The keeper runs the same plan, and lends what that has read. Most bodies go as their stored deltas.
- **Existence stays local.** A row is taken only where the borrower's own filter and hash table lead to it, in a pack of that name. A body is taken only for an object that has been found, and is hashed. The prototype put bodies straight into the shared cache.
  Rows and entries have the checksums that guard a local disk. We chose that over waiting for a block's SHA-256, since peers are already trusted to read the index for each other.
- **Each zone has two, which take turns.** A standby that nobody asked would have cold bodies and no connections. The second is asked after 30 ms.
- **A server says that it is a keeper only once it has read what it will hold:** the snapshot pack, the indexes, and the newest packs, in three eighths of its cache. Clones cannot evict those.
  The old keeper stays until then. An earlier release never says so, and is never asked. The news travels as the name of a warm repository, so gossip is unchanged.
- **Its work is charged to the repository's owner,** in the share that landings have. It takes 64 calls at once, of 2 MiB each. A request makes 24 calls at most.
- **Every server of a crowd pins the hash tables.** They were copied only into spare room, which a full cache never has.

A push's listing waited for two things, and neither was a ref table. It looked up the caller's bases one by one, and now borrows them together.
And while a checkpoint was on its way, any listing from a table that is read on demand waited for its manifest. Now only one that is sent in parts does. That wait was found by reading, and not measured.

## What it gained

The same rig had nine light servers with keepers and nine without, on eight overloaded cores. Neither read needless haves. Each call was delayed 3 ms, and a keeper's own waits count too.
Each pair of rows is one run, of 600 to 1,100 loops a row. Two of the nine were the keepers, with 2 GiB, and their own requests are left out. No answer was wrong.

| waits in series: p50/p90/p99 | push | fetch | other fetches | depth-1 clone | loop | KiB a loop |
|---|---|---|---|---|---|--:|
| minutes 3 to 7, caches of 448 MiB: without | 0/2/6 | 0/2/8 | 0/6/28 | 3/8/14 | 0/4/14 | 539 |
| with | 1/2/2 | 0/1/1 | 0/1/5 | 5/12/15 | 1/2/3 | 33 |
| minutes 5 to 9, caches of 320 MiB: without | 1/5/15 | 0/5/15 | 0/10/37 | 8/27/87 | 1/9/27 | 1,382 |
| with | 1/2/4 | 0/1/3 | 1/1/5 | 9/20/32 | 2/3/5 | 58 |

**A median request makes a call more often than it waited for a block,** since a loan leaves no block behind. So does a clone. A call took 5 ms, and a block about 10.
In the second run a keeper lent no row for an object that was both in a large push's pack and in a fold. With cdd432af, pushes' reads of a fold's rows fell from 37 in five minutes to none in four. That came after the build of the full-size run, so it is taken back.
The push's p99 was then 3 or 4, and the fetch's 3, with caches of 256 MiB. So **the aim of two calls at p99 was met only with the larger caches.**
With one keeper paused for 20 s, no call failed. Those of the first 3 s took up to 25 ms, with a hedge of 15, and later ones were as before.

On 400 real servers the switches took turns every 10 s, on hosts that withheld about 14% of their processors. These are small requests, in the last six minutes:

| waiting for files, ms: p90; p99 | a post | a fetch | a push's listing |
|---|---|---|---|
| keepers, and no rehearsal | 14; 107 | 13; 228 | |
| with the rehearsal | 11; 79 | 10; 59 | |
| a listing looks up its bases in turn | | | 0; 25 |
| together | | | 0; 12 |
| the hedge is at 15 ms | 13; 85 | 8; 53 | 0; 13 |
| at 30 | 11; 68 | 9; 56 | 0; 18 |


Over the whole trial:

| | the loop: p50/p90/p99, ms | a post's wait for files: p90; p99 | a fetch's |
|---|---|---|---|
| nothing | 262/548/1,203 | 72; 383 | 98; 560 |
| no needless have | 287/576/1,215 | 65; 272 | 86; 365 |
| that, the keepers and the rehearsal | 238/427/1,133 | 15; 89 | 19; 80 |
| all turns of a factorial design without keepers | 290/611/1,264 | 80; 345 | 96; 425 |
| and all with them | 262/527/1,100 | 12; 89 | 30; 224 |

A loop's p99 moved by 150 ms by chance. The lazy haves, the rehearsal and the listing each showed no gain in the loop by themselves, only in the waits above.
Requests made 146,000 calls to the six keepers, of 23 KB on average. A tenth were hedged, 2.3% lacked what was asked first, 19 failed, and none failed a check. Each keeper held 503 MB.
The two hedges cannot be told apart, so we took the one that sends fewer calls.

## Wrong guesses

- That those rows were missing because the keeper had failed to hold a fold's index. Two changes were made for that, before a trace showed the second form. Both stay: it now passes over a file that it cannot hold.
- That a keeper should answer within 40 ms. When it waited for an old chain, its borrower went down the same chain, and asked about each link: 45 ms each. It now has 120 ms, and a late answer is the request's last.
- That the base of an offset delta could be found by its id. If an older pack had it too, the wrong row was lent.
- That a depth-1 clone should be rehearsed. That took the keeper 50 ms, mostly to select from the snapshot pack. A clone now borrows a level of folders at a time.

## A new repack is left to settle

`TestFleet` failed with 304.5 MB between peers in its last phase, where 301.2 are allowed. Six keepers read all of each repack's output, of about 5 MB, through its owners. That was 40 MB each time.
A keeper now holds only the index of a repacked pack of up to 32 MiB that has come since it began, for the first 30 s, as a whole copy does. Loans read the entries that they need.

| MB between peers in the last phase | seed 0 | seed 1 | seed 2 |
|---|--:|--:|--:|
| before | 285 to 308 | 276 | 297 |
| after | 256 | 236 | 253 |

The first loan of such an entry now waits for its block, and a pack that lasts is still read, later. The full-size run was made before this change, so that cost is not measured.
The simulated fleet also mixed up the names under which servers are warm. Each server took itself for a keeper, and one that stopped keeping left the tree. Mending that alone did not make room.

## What is left

- A push that replaces a file without a delta needs a second call, for the old row. The keeper could work that out from the deltas of the trees.
- When a merge or a collection replaces large packs, every server needs their hash tables, and the keepers their rows, at the same moment. In one such 10 s the p99 of a post's wait was 1.5 s. The small rig showed the same for 3 s after a merge; at full size we infer it.
- A keeper holds about a quarter of `--cache-limit`, since blocks have only part of that. A version that is in neither the snapshot pack nor the recent packs is still read link by link, by the keeper.
- An object that is both in a large push's pack and in a fold costs a push one more call, and a block. The commit "pack: take back the lending of a second form's row" removed the fix and its test.
- A clone still waits for the snapshot pack's newest layers.
- When a new object's tag matches another's in a hash table, the push makes a call and then reads the row's block. No keeper is believed about an absence.
