# A replica that nobody uses stops following

Topic: storage and the cluster.

2027-01-05. This stands, but the replica now [keeps its place in the tree](gossip-rounds.md).

## The problem

A server that got no requests spent 6% of a core on a log of 250 pushes a second. The target is 2%.

We profiled 18 such servers, on curl's history. The kernel charged each 5 to 6%, and the profiles account for 3.5%:

| | share of the profile |
|---|---|
| applying entries | 15% |
| decoding and hashing records | 10% |
| listing their packs | 8% |
| reading the feed | 11% |
| serving blocks that it owns, and feeding others | 24% |
| the scheduler and the collector | 11% |

## Options

1. **Apply a second's records in one step.** That saves copies of tree nodes and some wake-ups. But every entry must still be received, hashed, decoded and applied, and we put the sum at 3%. Not built.
2. **Keep receiving, and apply when asked.** A request would then replay all that the server had missed, unless it started from the checkpoint, for which it needs few of those records.
3. **Stop.** Chosen. A cold server already answers for itself, so following is only a way to save its next request some time.

After 10 s with no request, a busy repository's replica leaves the tree and *rests*. It keeps its state, ref tables and blocks, and still serves the blocks that it owns. The next request starts it from the
checkpoint, if that is ahead, and it follows again. In the simulation that takes 50 to 110 ms, without the computing. The primary never rests, nor does a server through which peers read the index.

**So the 2% is met by not following.** A server that does apply every record costs what it did. And one whose requests come more than 10 s apart pays that wait on each. With 400 servers drawn by Zipf, we
work that out as 0.6% of requests.

## Starting from a checkpoint

A checkpoint lists the hundreds of small packs that were pushed during the repack before it. A cold server read each by itself, through up to two peers. It now finds the few records in which they rode, in the
index or its pages, and reads those whole. Their owners are likely to have them in memory.

## Measured

Of 400 servers on 40 machines, ten got no requests for 90 s. Their median was 2.3% of a core, from 6%, which still misses. That includes the first 8 s, in which they followed, and gossip and the blocks that they own.
One used 14%. We did not find out why: a server through which its group reads the index would look like that.

After all 400 were wiped at peak, no request took over 5 s, where 144 had. Other changes landed between those two runs.
