# Many small repositories: fewer requests, and no key that the whole fleet reads

Topic: storage and the cluster.

2027-01-08. This stands.

## The problem

Every small repository paid for things that were built for one busy one. `kedge-lab many` shows them: 50,000 repositories, four servers
of four cores and 8 GiB each, the reference store with S3's limits, on a quiet machine of 32 cores. Each figure has three runs, in turn.

| | a5a44b99 | with all of this |
|---|---|---|
| 1,000 new repositories a second: reads of the busiest key in a second | 1,404, 1,190, and 4,709 in a run that collapsed | 79, 83, 80 |
| a million new repositories, in requests; to store for a month | $16.39; $0.19 | $11.45; $0.19 |
| 1,000 loops a second: for each core | 101, 103 | 107, 117, 121 |
| their median, and p99, in ms | 201, 183; 611, 458 | 132, 116, 122; 252, 183, 215 |
| a million loops, in requests | $18.72 | $16.23 |
| a list of 50 | 93 to 122 ms | 47 to 61 ms |
| `kedge repo list` | 750 a second | 6,600 to 7,100 |
| a sweep of 56,000 that were not yet idle, with no limit on its rate | under 2,000 a second | 8,100 to 8,500 |

The old build's first run left no figures for loops. The new build also has the other changes of that hour. The runs were too short for rollups.

## The check of the store

Each answer that another store could give was followed by a read of `cluster/id`. Sharing those reads helps one server, but not 400 that each create two
repositories a second. So a check now reads the server's own entry under `cluster/members/`, whose password no other bucket has. That *witness* can
only pass a check. If it is missing or different, and once in 2 s anyway, the id decides. Alone, this took the busiest key from 761 reads a second to 252 with no storage latency.

Copies of the id were rejected. They need a write, which could land in the wrong store and vouch for it ever after.

## A quiet push

It listed the announcers' markers after its swap, at a write's price. A loser yields again only if it sees two swaps, so a committer's first win need not look.
A server with no peer still does, since many such may each win once. An empty listing of markers also needs no check of the store.

`TestRequestsOfQuietPushesAndColdClones` counts all that follows from pushes that are three minutes apart: 2.8 requests at a write's price, and **6.9 reads, where the target is 4.**
Five are on the path: the listing, the POST, the committer's read, and the read-backs of two kept records. A receiver that is not the committer adds a sixth.
Rollups add one, and checkpoints and collections 0.9.

## A cold clone

| option | verdict |
|---|---|
| The index keeps every record until the checkpoint | Each push would hash and send up to 128 KiB more, and a checkpoint still has three files. |
| A checkpoint every few pushes | A dozen writes each time. |
| Each record repeats those before it | No more requests, but its storage grows with the square. |
| A *rollup*: one copy of the small files, outside the log | Chosen. Links check its bytes, so it can be stale, damaged or missing. |

A cold clone makes at most 6 requests, whatever the number of pushes, while each pack is under 128 KiB. A larger one adds a read for each MiB.
That holds from a minute after the last push, and not for the files that a fork borrows. The price is a write for every third quiet push, and the bytes twice.
In money it pays only if a repository is cloned cold about once in ten pushes. With real servers on a busy machine, 14 cold clones after about 23 pushes each took 47 ms at the median and 68 at most. The first version listed the manifest's packs, and so missed those of a later merge.

## Processor time

The S3 SDK's middleware took 14% of the time and 29% of the allocation, for the three writes and listings of a loop. They now go as [reads](storage-client.md) do.
The SDK's share fell from 18% to 5%. Replicas are kept by `--memory`, and only those that are in use, busy or large are ticked.

**The target of 250 loops a second for each core is missed by half.** We expected the opening of replicas to be the cost, and it is not. A loop is about 18 HTTP exchanges,
ten of them with the store. The profile is flat: storage calls and their connections 29%, garbage collection 14%, decoding 8%, peers 7%, and the handlers of Git's protocol 13%.
The next gain is fewer reads of the index, and then a cheaper decoding of it.

## Resting

Gossip carries only a few statuses a second in a fleet of 400. So changes to the warm repositories are now broadcast five times a second by the whole fleet, and readiness at once.
A resting server tells its children on their own streams, and each climbs to the grandparent. We first let a server with children go on following,
but the simulation's test of resting rightly wants an unused one to stop. None of this has run on a large fleet.

## Listing and sweeping

A list of 50 is four round trips: the listing, its check, the indexes, and each one's first record. So 40 ms is its floor on this store, and Gitea's 18 is under two trips.
An index that has the listed version needs no check. The reads of an administrator of all repositories skip the tenants' 32 turns at the bucket, so another token's list of 50 takes more rounds.
Three million would take about 7 minutes, by extrapolation: pages come one after another, at 140 ms for 1,000.

The sweep lists 16 spans of the bucket at once, cut where pages of indexes end, and has each repository visited by its first-ranked server. Its default rate of 1,000 a second
is 50 minutes for three million. A visit that has to read a repository's records, or to collect it, was not timed at that scale.
