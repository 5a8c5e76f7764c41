# Gossip sends its backlog at once, and resting is no news

Topic: storage and the cluster.

2027-01-08. This stands. It replaces how a replica [that rests](resting.md) leaves the tree.

## The problem

memberlist sends three packets in 200 ms. A packet holds about seven statuses, and each server passes each on twelve times. So a fleet learns about 25 changes a second, whatever its size.
Resting and waking were such changes. Two patches had followed: a server of 400 told of them only once in 80 s, and a parent that rested sent its children a message, on which they passed it over for a minute.

## Options

`go test ./internal/cluster -run FleetSoon -gossipers 400 -v` runs the real gossip on a fake clock, with 1% lost. One run each:

| until 99% is known | a change by each of 400 | then a change by one |
|---|--:|--:|
| as it was | 15.9 s | 54.8 s |
| 64 packets a round, and no throttle | 1.0 s | 0.3 s |

1. **More packets a round.** Chosen. The total is the same, and a server with no news still sends none. That gives the first column, and removing the throttle the second.
2. **Each server tells every peer itself.** Not built: it needs a second way to repair losses.

**A replica that rests now keeps its place in the tree.** It applies nothing, and is fed only while it has children. A child that wakes subscribes, and so does each resting ancestor in turn.
The message, the passing over and the throttle are deleted. The cost is that a resting parent still takes in and passes on the feed. Three quarters of a tree are leaves, which take in nothing.

`crypto/tls` in place of the sealed calls was not tried.
