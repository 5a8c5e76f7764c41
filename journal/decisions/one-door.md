# One door to a repository

Topic: the log.

2027-01-05. This stands.

## The problem

Two reviews in a row found the same fault in new places. Something was checked when a request arrived, and acted on
later, when it was no longer true:

| held by | what it then did |
|---|---|
| a body of empty gzip blocks | fetched and pushed, 90 s after its token had been revoked and had expired |
| a fork's wait for a busy parent's checkpoint | took commits that were pushed after the parent had gone private |
| a slow LFS upload | landed in the public successor of a private repository, or revived a deleted name |
| a slow push through a server that relays | the same |

Each earlier case had been mended where it was seen. Six loops took a snapshot, prepared an entry, proposed it and tried
again, and each had its own idea of what to check on the way round. Three of them compared positions to notice a deletion.

## The options

1. **Mend these four.** Smallest, and what we did twice before.
2. **Cancel a request when its rights end:** a timer for expiry, and a signal for revocation and settings. That makes a
   promise rest on a signal arriving, and it would cut off the slow upload of an honest client whose token expires.
3. **Put the token in the entry, and let the log judge it.** Exact, but revocations are another log, so `Apply` would
   stop being a function of one log. It does nothing for reads.
4. **Check at every use, in the one type that handlers have.** Chosen.

## What was built

`access.door` wraps the replica. A snapshot leaves it only after the token, the public setting and the repository's
identity have been checked against that snapshot. An entry leaves only after the token has been checked once more, which
for a large push is after its upload. Package `push` used to be handed the replica itself; it is now handed the door. So is a fork.

**Identity** is a position. A request that may have a body starts a read of the index on arrival, and is refused by any
snapshot whose last deletion is later than what that read found. The same read then confirms the request's first snapshot,
so a push and a fetch make as many storage requests as before. A fetch that has waited over a second reads again. That is
not needed for a right answer, but a client expects what is new when it asks.

**Expiry is strict unless a route says otherwise.** Our first idea was to judge it at the first use only, which needs no
call at all. But a route that looked at its repository before it read its body would then be open again, silently. So
every use judges it, and the two uploads opt out, once they have said what they want.

**One loop.** The loop that already restarted reads after a damaged file now also restarts on "overtaken". It never
restarts after an unknown outcome, which each of the six had to know for itself. Upkeep keeps a loop of its own, because it
does the opposite: it repeats even an unknown outcome, after a pause. To put it on the shared loop, it would have to hide those outcomes
from that loop, and keep its own count and pause, which is all that it is now.

**The default branch** had the same shape of fault. Clones were given `main` while the log said that none had been chosen,
so the first writer without ref prefixes could choose another. Now whoever writes `main` fixes it as the default, and another
branch can be chosen only by someone who could have written `main`. The simulation's rule had allowed the fault, and called the
fix a violation. It was replaced by one that also fails if `main` exists while no default is fixed.

## The test

`TestDoor` takes the list of routes from the router, and fails for one that has no row. It holds each request before its
body, inside it, on a relaying server, between two events of a stream, and **at each of its calls to the bucket in turn**.
The last is what makes it general: nobody has to know where a route waits. Meanwhile one of six events happens, and a
secret is committed. The request may not show the secret, fork it, or change anything.

`TestDoorFindsPlantedFaults` puts the four faults back, one at a time, and the table catches each.

Two things that we got wrong. The successor repository has to be given the *same* commits, or a held push is refused for its
old value and the test passes with no door at all. And the relay's fault did not show at first, because a request held for
milliseconds still uses the read from its arrival; the planted fault has to make it look like a long upload.
