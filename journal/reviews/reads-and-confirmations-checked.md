# An attempt to break the faster reads and confirmations

2027-01-10. An independent check of 8be3aa51, and for the drills and the last starts e153c803. It covers [a large fleet's waits](../decisions/a-request-waits-for-few-machines.md), [CI's reads](../decisions/reads-of-ci.md), [what is read on demand](../decisions/demand-decides-what-is-read.md), [lone servers](../decisions/lone-servers-on-real-history.md) and [the store's credit](../decisions/store-credit.md).

**It found no fault.** We read the changes, and then ran the real programs with stock Git and with plain HTTP. The machine was overloaded, so no time below means anything, and three drills gave no result at first.

## The log

In the runs of 20 servers, each new ref was listed at once through three random servers, and then moved by a second push. `--direct-reads 100` sent about half of the reads through a peer.

| run | size | outcome |
|---|---|---|
| 20 servers: pauses of three at a time, starts with no cache, an outage of 3 s | 2,400 pushes, 3,597 listings | None was stale or refused. One connection was reset while servers were being killed. |
| 20 servers, upgraded from f9f247db four at a time and raised to level 9; then three pauses of the committer | 7,500 pushes, 11,244 listings | None was stale, and none failed. |
| 20 servers that reach no peer; three pauses of the committer | 1,450 pushes, 2,187 listings | The same. |
| 4 servers, upgraded one at a time at level 8; one went back and forward again; a `gc` at each step | 1,966 pushes by Git, each fetched elsewhere | None failed. The level could not be raised while an old server ran. |
| `torture run --servers 20 --direct-reads 200 --seed 90417 --safety-only` | 20,006 operations, 74 faults | No violation. |

Between a push's listing and its POST we put an outage, a deletion, a reuse of the name, a purge and a rollback of the index. The server was paused for the deletion and the purge. Each push was refused. A replayed POST whose ref had been deleted since was cut off as of unknown outcome, as designed.

## Reads

- **Gone objects.** We asked for 40 present blobs and one other, which takes the path that looks up no blob. It was refused after a purge, after a collection, in a fork made before it existed, and in a new repository of the same name. A fork that still had it sent it. A push that named such a commit or tree was refused.
- **Shallow and partial clients.** 59 random sequences of a clone, three fetches and a checkout passed `git fsck`, in a repository and its fork. Of those, 10 ran on a damaged cache and 24 on a damaged snapshot pack.
- **Damage.** Full clones of 73 MiB passed `index-pack --strict` with a damaged peer, a truncated cache, and a paused peer beside a failing store. With a bit flipped in the bucket they ended with an error that names the file, with peers and without.
- **Copies.** After the second and third runs above, the bucket's copy passed `kedge verify`, and a mirror had the same refs.

## Refusals and waits

- Up to 150 readers waited on keys that hung, were throttled, or took 700 ms. None of the pushes beside them was refused.
- A new server whose store hung for the busy repository became ready after 15 s, and took a push to another. Stopping such a server took 10 s.

## What gave no result

The drills `segments` and `restored-index` with 20 servers, and `swept-blocks` with 12, broke no rule. But they failed, since collections timed out and the histories lacked their key requests. They shared four cores at the lowest priority. In `restored-index` the store had run for 82 s and waited 2,519 s for a processor, and took 8 s to answer its health check. We did not measure that for the other two.

With the same seeds (90418, 90419), 4 servers and a lighter load, `segments` and `swept-blocks` passed. `restored-index` was not run again.

## Only read

No run is known to have reached the lifting of the link's limit, the holding of pushes by a slow replica, or a receiver's check beyond the index's tail. Views were not tried: they hide refs, and no object. All repositories used SHA-1.
