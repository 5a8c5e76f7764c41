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
- **Each zone has two, which take turns.** A standby that nobody asked would have cold bodies and no connections. The second is asked after 15 ms.
- **A server says that it is a keeper only once it has read what it will hold:** the snapshot pack, the indexes, and the newest packs, in three eighths of its cache. Clones cannot evict those.
  The old keeper stays until then. An earlier release never says so, and is never asked. The news travels as the name of a warm repository, so gossip is unchanged.
- **Its work is charged to the repository's owner,** in the share that landings have. It takes 64 calls at once, of 2 MiB each. A request makes 24 calls at most.
- **Every server of a crowd pins the hash tables.** They were copied only into spare room, which a full cache never has.

A push's listing waited for two things, and neither was a ref table. It looked up the caller's bases one by one, and now borrows them together.
And while a checkpoint was on its way, any listing from a table that is read on demand waited for its manifest. Now only one that is sent in parts does. That wait was found by reading, and not measured.

## What it gained

This is still being measured.

## Wrong guesses

- That a keeper should answer within 40 ms. When it waited for an old chain, its borrower went down the same chain, and asked about each link: 45 ms each. It now has 120 ms, and a late answer is the request's last.
- That the base of an offset delta could be found by its id. If an older pack had it too, the wrong row was lent.
- That a depth-1 clone should be rehearsed. That took the keeper 50 ms, mostly to select from the snapshot pack. A clone now borrows a level of folders at a time.

## What is left

- A push that replaces a file without a delta needs a second call, for the old row. The keeper could work that out from the deltas of the trees.
- A clone still waits for the snapshot pack's newest layers.
- When a new object's tag matches another's in a hash table, the push makes a call and then reads the row's block. No keeper is believed about an absence.
