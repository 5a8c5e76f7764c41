# The full size, at format 9

Topic: storage and the cluster.

2027-01-10. [The last run](full-size.md) had a loop p99 of 966 ms, 169 timeouts and no full clone. Since then the push path, the layout of a large repository and upkeep have been rebuilt.

## The question

With 400 servers, 30 GB with 2 million refs and 3 million idle repositories together, does the loop stay near its floor, do full clones begin and end, and does the fleet ride out the loss of a zone?
One machine cannot answer that. Its 128 GiB hold neither 400 real servers nor their caches, it has no links to fill, and it cannot lose a zone's power. [The simulated fleet](full-size-rehearsal.md) has a tree of 1,000 files, and computes in no time.
Memory sets the size of the cluster: ten servers fit on a machine. Then, on a part of it: what do thousands of pushes a second, and three times the peak, do to real links?

## The rehearsal

[The script](../../lab/full-size) ran every step on one machine, with two stores, four servers and two shards. It found that no server could start on several stores, because the fronts took the question about versioning for a listing.
Real Git's sample is now shared among the shards, since last time it overloaded the first.
