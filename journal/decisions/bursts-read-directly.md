# A burst reads the index directly

Topic: the log.

2027-01-10. It adds to [shared reads](shared-reads.md) and [direct reads](direct-reads.md).

## The problem

[At full size](../measurements/where-the-time-goes.md) a confirming read took 13 to 15 ms at the median, and 60 to 90 at p99. The slowest requests ended in the bursts.
An independent study, in simulation, found that a burst sent 46% of its waits through one peer, while the store had 2,000 reads a second to spare.
