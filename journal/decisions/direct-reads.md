# Eight servers read the index for themselves

Topic: the log.

2027-01-10. This stands. It raises the shares of [shared reads](shared-reads.md).

## The problem

All servers together could read an index 660 times a second, and the reference load wants about 1,000. So most reads went through a peer, which took 3 ms more. And a request that met a read in flight waited up to 3 ms for the next.

## The options

By the simulation's fake clock, with 8 servers and 250 loops a second, each of which still makes four reads.

| | loop p50, ms | p99 | requests a second |
|---|--:|--:|--:|
| 660 reads a second | 97.1 | 163 | 971 |
| **3,000** | 92.6 | 158 | 1,157 |
| no limit | 92.6 | 158 | 1,157 |

All three rows have reads 1 ms apart while a quarter of the share is left, and 3 ms after that. We did not time that by itself. For Poisson arrivals at the reference load it takes a request's mean wait from about 0.7 ms to 0.2, for a sixth more reads.

3,000 is the most that fits S3's 5,500 a second beside the root's 333 and the receivers' own 2,000. It is also a read in each 3 ms for nine servers, so a smaller fleet hardly ever asks a peer.

On real servers at the reference load, requests cost $2.49 to $2.53 an hour with `--own-connections`, and $2.79 to $2.83 with the defaults. The limit is $3.20. [The loop's figures](modest-pushes.md#the-result) have this change among others.

## What failed

**Raising the number alone.** A hundred servers that woke together each spent a whole second's share at once, and queued at the store for half a second. `TestFleetDoesNotStampedeWhenItsReaderFails` showed it as a p99 of 147 ms, where it had been 83.
We first took that for the chance of a quantile, until three settings on each side showed the same step. A share is now spent in fifths of a second, and that p99 is 82.

## What is lost

The promise that an index is read at most 1,000 times a second to confirm now says 3,340.
