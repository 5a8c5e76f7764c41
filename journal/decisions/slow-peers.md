# Timeouts stretch while several peers are slow

Topic: storage and the cluster.

2027-01-05. This stands.

## The problem

With 400 servers on 80 cores, most pushes timed out. A peer that takes 250 ms over a ping is given up, which is right for one that is paused. But when all are short of
processors, all are slow. Pushes then go to rival committers, which each repack. Three such peers make a server think that it is cut off, so it reads everything from the bucket.
And each call that is given up closes its connection, so the next needs a handshake. All of that is more work.

## Options

1. **A longer timeout.** A paused committer would then hold up every push for over a second, which a promise forbids.
2. **Watch this server's own scheduler.** That misses a full link, and a slow machine at the other end.
3. **A timeout for each peer, as TCP has.** One bad peer would then be waited for, when it is better passed over.
4. **One factor for all of a server's timeouts,** like the local health of memberlist's Lifeguard. Only this was built.

A ping is now left to finish after its peer is given up, since a late answer tells slow from dead. An answer that takes over 80 ms, times the factor, doubles the factor, up to 16. A further doubling needs another peer, and a
ping that was sent after the last one. So one slow peer, or one pause of this server, doubles it once. Each 5 s of calm halves it. It applies to pings, forwarded pushes, shared reads of the index, records and blocks.

## Measured

120 servers shared some cores of a quiet machine of 32, and the store and the load had 16 others. The load was the reference one under field conditions, on 10,000 generated commits, for 20 s after 10 s from cold,
with a timeout of 5 s. Each is one run. The first row is the same build with the factor held at 1.

| | cores | loops a second | failed | loop p50, ms | peers given up | storage requests a second |
|---|---|---|---|---|---|---|
| fixed timeouts | 12 | 54 | 79% | | 9,331 | 5,351 |
| stretched | 12 | 236 | 6% | 1,939 | 1,098 | 1,541 |
| stretched | 16 | 226 | none | 250 | 349 | 833 |

The servers used all 12 cores, and 13.5 of the 16, where the p99 was 2.8 s. So overload now costs time before it costs requests. It is not shed: each of so many servers has
too few requests of its own to see a queue.

These runs came before a forwarded push began to leave its committer after a ping of 80 ms. The factor then doubled at 125 ms, and was lowered to match. The runs were not repeated.

**The price:** while the factor is raised, a committer that really pauses is left after up to 4 s, not 0.35.
