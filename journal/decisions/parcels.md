# A sender seals a parcel once, and withdraws no call

Topic: the log.

2027-01-10. This stands. It adds to [receivers' records](receivers-write-records.md) and [waiting by progress](progress.md).

## The problem

Each proposal had its own failover, and joined a new shared call for each committer that it tried. So a failover wrote every record again.
And leaving a committer withdrew the call, though it was often only late. The push then needed an adoption of five or six writes, [which a slow store has no time for](../bugs/fixed/slow-store-makes-rivals.md).

## One unit

A sender seals a *parcel*: one proposal at once, or all that it has gathered. It is their bytes, or the link of a record that the sender has written. One loop takes it to whichever server commits, this one included.
A gatherer is a sender for other servers' pushes. The loop withdraws no call, and the first answer serves. It also sends the parcel to a committer that has come back.

A committer does not link a record that its index still lists. After a lost answer a push can be logged twice even so, as when the next committer declines the link. It applies once.

**This is only the sender's half of the plan.** The committer still carries a record or writes it apart, and there are still markers and relays. `outbox.go` and `forward.go` are 160 lines longer than what they replace, with the committer's credit.
We did not try to do without the relay, the reminder or the warning.

## A store that turns slow

Four processes took 15 pushes a second, and a write went from 30 ms to 2 s while they did. Eight such clusters ran at once on four busy cores. Each row has those above it.

| change | runs with an unknown outcome |
|---|---|
| Parcels | 2 of 8 |
| A committer that hears nothing for 90 ms sends a read, before it gives up its calls at 180. And a conflict with its own unanswered swap is no loss. | 7 of 40 |
| That conflict counts as progress, and a slow swap tells the storage client that writes are slow. | 4 of 48 |
| A write's second attempt has 2.5 s, and not 2. | **0 of 24** |

The first change ended most rivals, but not the worst runs. Under a fake clock it took the slowest push from 7 to 10 s to about 4, and rivals' swaps from 2 to 9 to none.
In the worst runs the swap that was given up had landed without its record. Writing that took 5 to 7 s, since attempts were given up after 1 s and after 2, and the senders left at 7.

In the last 24 runs the median push took about 3.2 s. In one a rival made a swap. **The last change only moves the edge:** a store that goes at once to 2.5 s a write will meet it again.
Pauses of 0.6 s, and pushes of 200 KB, were each run once with parcels alone. They left none unknown, and neither did the build before.

## Racing commits

We had blamed receivers that left their stacker. That came second. A commit of the API is first pushed directly, unless a landing has changed its branch within a second. On a slow store none ever has, and the direct pushes beat every stack.

A branch now also counts as contended while a stack that lost is unanswered, and for six swaps after a landing. A receiver keeps its stacker if no other could finish in time.
Under a fake clock, at 2 s a write, 35 commits of 60 had starved, and none did in 90 races. [With no peers they still do.](../bugs/open/slow-store-refuses-racing-commits.md)

Sending every commit to the stacker on a slow store would be simpler. We did not, since a crowded machine would then change what its events say.
