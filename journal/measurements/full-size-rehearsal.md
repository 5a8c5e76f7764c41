# The full size, rehearsed on one machine

Topic: storage and the cluster.

2027-01-08. The question for a cluster: does the loop stay near its floor with 400 servers, 30 GB with 2 million refs, and 3 million idle repositories, while machines fail?
[The recipe](../../lab/benchmark.md#the-full-size) is ready. Nothing here ran at that size.

## Whole servers on a fake clock

[The earlier simulation](fleet-simulation.md) calls replicas directly, and has no gossip. `lab/fleet` runs `server.Run` and the benchmark's own clients, so it makes Git's requests, redirects and all.
Ten servers share a link of 240 MB a second, a round trip is 2 ms, and the tree has 1,000 files. Computing takes no time.

**The tail of a fleet was the read-ahead of young packs.** After a fold, each server's next request found an object in the new pack, and read all of it at the link's speed. With 60 servers, for 20 s, once each:

| | loop p50, ms | p99 | the worst second's p99 | large loops' p50 |
|---|--:|--:|--:|--:|
| as it was | 168 | 599 | 938 | 364 |
| all replicas together read a MiB in 2 ms | 171 | 357 | 361 | 407 |
| and pushed packs of up to 4 MiB come from the bucket | 166 | 343 | 427 | 361 |

The second change costs 50 reads a second, and spares the peers about 45 MB a second. That first fold had 14 MB, from setting up. Later ones had 3.4, and hurt less.

We first took a spike every 10 s on 8 servers for the bursts. It was the model: one upload of 50 MB held its link whole. Uploads now go in pieces.
