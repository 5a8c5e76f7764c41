# An intent is never refused

Topic: upkeep.

2027-01-04. This decision stands. It was decided by argument, and checked by repeating the failure.

An *intent* is a log entry that keeps the sweep away from a key during a long upload. A repository could have 256. A push
that failed or was refused left its intent for a day, and a repack that found no room failed. An independent check made 256
large pushes fail, after which the repository could not be collected. An intent's age was also by its proposer's clock, so
a slow clock got a live upload swept, and a fast one kept a dead upload for as long as it was wrong.

Withdrawing intents is not enough, since 256 uploads can be in flight, or their server dead.

| option | why not |
|---|---|
| Let a repack go without an intent when there is no room | Clients could then make a long repack start again at each closing of a generation. |
| A quota for each actor | Many actors still fill the whole. |
| Leases that uploads renew | Entries for as long as an upload lasts, to free bytes a day sooner. |

**Chosen:** pushes and repacks have 256 places each. When a kind is full, a new intent displaces the oldest of the actor
who has the most. That is as safe as any revocation, and costs the displaced upload something only if a generation closes
before it ends. Every upload withdraws what is left of its intents when it ends, in the background and through an outage
of up to an hour. The rest are revoked a day after the position at which they were logged, by the bucket's clock.

With the same 256 failed pushes, a collection now ends in 4 s.
