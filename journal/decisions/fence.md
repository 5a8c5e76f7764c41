# A rollback that is noticed stops the service

Topic: the log.

2027-01-09. It replaces the carrying on of [restored logs](restored-logs.md). Their fingerprint stands.

## The problem

An independent check put an older index back under a running server. The server logged one error, and stayed ready. It served the old `main`, gave a private repository to a stranger, and took a push on the older log.
`verify` said "sound". That server knew that its refs were stale. Meanwhile about 750 lines existed only to go on through such a rollback, and each had needed patches.

## Where the hold is

| option | verdict |
|---|---|
| In the server's memory | It binds no other server, and ends with a restart. |
| A key beside the index | Every request would need a second read, or would heed the hold late. Each door would have to remember to look. |
| A field in the index | It is cheap, but every reader must test it, and at level 8 no new field may be stored. |
| **Another kind of object in the index's place** | Chosen. It has the older index inside it. Whatever uses a repository reads or swaps that key, and fails. A server of format 8 takes it for damage, and so stops too. |

The whole cluster stops by a change of `cluster/id`, which every build already checks. The id keeps its first word, so caches and copies still know the cluster. Resuming adds a time to it.
Putting the old id back was the first plan. But a server that was paused over both the stop and its end would then go on with what it remembered, and hold repositories that an administrator had just accepted.
A resumed server replaces its process. Clearing each cache by hand was not tried, since one that was missed would be a wrong answer.

## What counts as proof

The replica already knew when a head did not continue its own, and the first plan was to write the hold there. That was wrong. Its heads also come from peers, so one peer on a copy could have held every repository of the sound servers.
It also forgets with its replica, and the committer reads by itself. So the fence sits at the two calls that read and swap an index, and compares only this process's own calls, of which the later was sent after the earlier had ended.

- **A server that has only heard** of the lost version asks the first two servers in the ranking to read the index, and then reads it again. The committer has the proof.
- **A stale answer** trips nothing: the hold is a compare-and-swap of the version that was found. Before a stop, the older key is swapped with itself.
- **A recovery** skips at least 2^32 positions, and is known by that. A mark in the index would have needed a new field. A recovery also raises the count of swaps, so that late news of the lost log is old news.
- **A copier's version** is not remembered, since [its last swap can land after the promotion](../bugs/fixed/late-copy-is-taken-for-a-rollback.md).
- **A counter that was lost** may begin lower, if a clock is wrong. Each now has a random start, and only values of one start are compared.
- **An old disk** has a lower counter, which proves nothing. A disk that has served an exact copy has a higher one, so the file names the bucket's address.
- **A hold can land while `take-back` is at work,** which failed a test at once. A recovery now also replaces a hold on the very bytes that it has judged.

The commit path gains no call: a look in a map before each read or swap, and one after it. That was not timed.

## What it does not notice

A server remembers the indexes in use, and 4,096 others, in memory. A rollback of one index that no running server remembers is served. So is a whole one that is shorter than a tick of the counter, in repositories that nobody remembers, and any whole one for up to a tick.
Keeping the indexes' marks on disk would cost a write for each swap.

## What it deleted

- The comparison of two lists of revocations, the reading of damaged tables for it, the copy of those tables in memory, the reads by idle and stopping servers, and the state in which a server admitted nobody.
- The rebuilding of a replica on an older index that this server can prove to be older.

These stay. The file of revocations in the cache folder, and the keys under `revoked/`, are what keeps a token revoked once the cluster is resumed.
A replica still starts again after a recovery, or when a peer has told it of another store's log. The read-backs before a swap, and a fork's look at its pins after each push, went [later](trusted-writes.md), as speed work.

## Tests

`TestNoRouteServesARepositoryThatHasGoneBack` is made from the routes, and `TestStoppedClusterTakesOnlyTheCommandsThatPrepareItsEnd` from the commands. `TestNothingElseTripsTheFence` has the false alarms.
Every server of the simulation has the fence, and its referee fails on a hold that no restore has caused. The drills that put an index or a bucket back fail unless every server holds or stops.
