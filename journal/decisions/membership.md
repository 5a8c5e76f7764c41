# Membership: gossip proposes, a ping decides

Topic: storage and the cluster.

A ranking is only useful if it holds the peers that this server can call right now. memberlist cannot say that. It
takes seconds to declare a death where a push can spare a few hundred milliseconds, it watches a different port from the
one that calls use, and with all gossip lost it knows nobody.

So memberlist is one of three sources, beside the bucket and HTTP pings, and it has the least authority. Gossip can add
a peer. Only a call or a ping that fails here removes one, and only an answer brings it back.

## Measured

400 processes that did nothing but join, hold one repository and answer pings, all started within 0.3 s, each with
`GOMAXPROCS=2`, against `kedge store --tier standard`. The machine had 32 cores and other work on it (load average 45
to 73). One run each, with a throwaway driver that is not in the tree: it polled every server's `Rank` and `Holders`,
and read CPU time from `/proc`.

| | 1% of gossip lost | no gossip |
|---|---|---|
| until every server ranks all 400 | 2.4 s | 34.6 s |
| storage requests until then | 6,824 | 162,781 |
| until every server knows all 400 holders | 16.7 s | 34.9 s |
| CPU of one server, once settled | 0.26% of a core | 0.9% |
| storage requests of the fleet, once settled | 2.6 and 16.2 a second, in two windows | 20.2 a second |
| a killed server, restarted under its name, is ranked by all | 1.1 s | 1.9 s |
| 40 paused servers are out of every ranking, with no calls to show it | 20.2 s | 81.7 s |
| and back in, once resumed | 2.3 s | 7.4 s |

The 20 s is why callers have `Suspect`. Without gossip every server reads every entry once, so a cold start is
quadratic. Addresses in the entries' keys would make it one listing each. That was not built: it only helps a large
fleet that starts all at once with its gossip port blocked.

`go test -bench . ./internal/cluster` on the same busy machine: ranking 400 servers takes 52 µs for a new repository and
0.13 µs for a recent one.

## Wrong guesses

At first any answer ended a suspicion, and so did gossip's first word of a peer. `go test -race -count 5 -cpu 2` failed
two tests, once each: a peer that had just been cut off was ranked again, and a server cut off from everyone never
concluded so. Both tests cut the network just after the start, when pings and gossip can still be on their way. A
follower's stream would have done the same with every buffered frame. Since 5430acb an answer counts only against
failures from before its call was sent, and gossip cannot vouch for a run of a server that has failed to answer.

## Two things that memberlist made us do

- It refuses a known name at a new address until it has found the old one dead. Each run of a server is therefore a new
  node to it, and the roster folds them into one member.
- It merges any two clusters that share a key and happen to reuse a port. The keys therefore depend on an id in the
  bucket as well as on the secret.
