# The full size, rehearsed on one machine

Topic: storage and the cluster.

2027-01-08. The question for a cluster: does the loop stay near its floor with 400 servers, 30 GB with 2 million refs, and 3 million idle repositories, while machines fail?
[The recipe](../../lab/benchmark.md#the-full-size) is ready. Nothing here ran at that size; [the run itself](full-size.md) came later. [A later entry](../decisions/failover-in-a-fleet.md) takes up what this one leaves open.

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

## 400 simulated servers

One run each, at the reference load, with servers drawn evenly and no full clones. No request through a healthy server failed, and no answer was wrong.

| servers | seconds | loop p50, ms | p99 | small loops' p99 | an hour | most reads of a prefix in a second |
|---|--:|--:|--:|--:|--:|--:|
| 8 | 50 | 150 | 273 | 189 | $2.47 | 941 |
| 400 | 10 | 173 | **343** | 222 | $3.38 | 1,484 |
| 300 with no peers | 10 | 527 | 669 | 662 | $14.15 | 4,786 |

Large loops are just over 1% of all, and take 330 to 350 ms, so they set the p99. With no peers, the slowest push on any server took 686 ms.

| fault | the other small loops' p99, in each second from the fault |
|---|---|
| the committer's zone loses power | 1,026, 710, 387, 432, 226; when it returns with empty disks, 1,111, 1,412, 1,073, 639, 385, 230 |
| the committer is paused | 2,100, 1,773, 1,026, 746, 643, 582, 576, 576 |
| the same, once hints name the first-ranked | 2,274, 2,038, 1,100, 477, 399, 228, 208, 215 |
| its zone is cut off from the others | 2,319, 1,573, 1,424, 1,087, and **611 to 1,239 from then on** |

- **Each server found out for itself that the committer was paused,** with a push that waited 350 ms. One of 400 gets a push in 1.6 s, so that went on for long. A hint now names the server that its sender ranks first, and one that disagrees pings its own.
- **The loss of a zone seemed to isolate everyone.** After 13 s the feeds stopped, and the bucket took 8,043 reads in a second. We put that down to gossip's deaths: their pings fail together, and three failures in a row mean isolation. Those no longer count. The feeds then went on, and the peak was 4,084.
- **Open: a cut zone stays slow.** The side that loses the swaps announces, and nobody feeds it the winner's records. The fleet then makes 4,300 calls for blocks and 2,200 reads of them a second. A committer that yields could pass on what it reads.
- **Open: the first three seconds of a failover.** Over 1,000 markers are written, so several servers are committing. We have not found why they disagree.
- **Open: rolling restarts.** With 40 servers and 100 pushes a second, before the pacing above, each tenth took the p99 from 185 ms to 460 or more, for a second.

## Real processes

8 and 64 servers of `kedge dev` on one machine of 32 cores, in turn, for 20 s each at the reference load, with 10,000 files. Nothing failed.

| servers | loop p50, ms | p99 | small loops' p99 | cores | an hour |
|---|---|---|---|---|---|
| 8 | 114, 112, 112 | 217, 207, 207 | 155, 147, 143 | 3.2 to 3.5 | $2.42 |
| 64 | 124, 118, 118 | 222, 178, 226 | 187, 163, 164 | 7.2 to 8.0 | $2.73 |

## The rig

The recipe ran with 40 servers, two stores and three shards on four overloaded cores, on 1.1 GB. These are the rates behind its times:

| | measured | at full size |
|---|---|---|
| generating | 500,000 commits in 319 s; read again in 16 s | the same |
| pushing the history | 80,000 commits and 5 GB in 320 s, before packs were written ahead | 33 minutes on those cores; we guess 20 on free ones |
| old refs | 120,000 in about 150 s on one server | we guess 4 minutes on eight |
| an idle repository | 2.6 ms of a server, about 0.7 of the first store, and 7 KB | 3 million in 5 to 10 minutes |

It found that a front kept every range for a minute, which under a full clone would have been over 14 GB. The bucket held the history twice while it was loaded.
A draining server waits for a `gc` or a full clone. And `torture record` at 15 a second waits for its own limit until its requests time out, which it reports as violations. At 150 it had none.
