# A fold makes nobody wait, and a cold push waits for its bases together

Topic: storage and the cluster.

2027-01-05. This stands. It continues [one cache](one-cache.md).

## The problem

Every ten seconds a *fold* joins the packs that were just pushed. Every server already had their objects, from the log, and then read them again from the new pack.
We suspected those waits of the worse tail on 400 servers.

We traced every wait for a block on 30 real servers, with curl's history and 25 pushes a second, which is each server's share in a fleet of 300. In a minute, 20 MB were pushed. Requests
waited about 1,100 times, and **1,800 MB were read ahead.** A fold had its large blobs in it, and any miss brought all of it. So did a false hit in its filter, which one lookup in 250 is.
The machine was overloaded, so the counts mean something, and the times do not.

## Serving from the packs that a fold replaced

A replica now keeps the tails of replaced packs in memory, up to 32 MiB, and looks there first. That is all of an ordinary push, and all but the large blobs of a large one.

Only the log may say that an object exists. A repack of live packs keeps every object, so the old packs say nothing that the new one does not. Anything else that takes objects
away closes the generation first, and then the replica lets them all go.

**That rule was not enough, and the simulation said so in 8 schedules.** A deletion closes the generation, but its packs leave the list only when the name is used again. A push to the new
repository could then rest on an object of the old. The repository must also be the same living one.

We did not tie the old packs to the fold's output instead. A fold can have two outputs, and only their indexes say which has an object.

## When a miss brings the whole pack

In the simulation of 64 servers, for each 10 s. All but the first row serve folded objects from memory. A range is of two to nine seeds.

| the whole pack is read | MB between peers, steady | in a collection | clones' p90 after all restart cold, ms |
|---|---|---|---|
| at the first miss, as before | 395 | 917 | 26 |
| at the first miss (`c548111`) | 269 | 731 | 36–40 |
| at the second miss | 231 | 253 | 44 |
| never | 231 | 253 | 54 |
| after a miss for each 2 MiB (`2d90cbf`) | 225–234 | 225–263 | 50–84 |
| at the first miss of an entry, not of the index (`4b3ff60`) | 223–234 | 225–278 | 51–56 |
| **once a lookup finds a small object in it, or misses an entry** | 234 or less | 641–810 | 26–46 |

The rows that move least make cold clones wait, since a server's pushes no longer warm the history for them. The last row ignores only false hits. It still sends a collection's
output of up to 32 MiB to every server that uses it.

On the 30 servers, the row of 2 MiB left about 270 waits for small reads and 455 MB of reading ahead, from a colder start. Most of those waits are false hits, of one block each. The chosen row
was not traced there. Whether this shortens the tail on 400 servers is for [the fleet](../measurements/fleet.md) to say.

## A cold push

A push's deltas rest on several stored objects, and each may end a chain of 50 through as many packs. They were read one after another, at two or three waits a link. `Set.Gather` now follows the chains side by side.

On 30 GB in over 400 unmerged packs, in turn on a busy machine, a cold push and fetch took 1.2 to 9.4 s before, and 1.1 to 1.8 s after. The target is 1 s. Of what is left, 0.15 s is the ref table of
80 MB, 0.24 s the packs' tails, and the rest the longest chain. A merge makes the newest versions whole, which should end that, but we could not wait for it.

Lookups among hundreds of packs are also slow in themselves. Half of an import's CPU went to reading each pack's filter.

## A mistake on the way

[Holding each large blob](../reviews/swept-under-a-reader.md#half-a-blob) stopped reading ahead, and cold clones fell to 75 MB a second. A scan was recognised by a miss just after a block that is
here, and a blob's first block is the last of the blob before. No test noticed; a measurement did. `TestScanOfHeldBlobsIsReadAhead` now does.
