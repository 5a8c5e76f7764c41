# A server's own demand decides what it reads

Topic: storage and the cluster.

2027-01-10. On [400 servers](../measurements/full-size-of-format-9.md) each took in 2 to 8 MB a second from its peers, for under one fetch a second. Requests then waited behind that for the blocks that they did need.

## What the bytes were

The simulated fleet had 100,000 files and 60,000 commits of real shape, the reference load with no clones, and 20 servers. Sixteen of them each had the requests of one in 400. One run each, of 60 s after 30.

| KB a second, for each of those | before | with no copy and no reading ahead of folds |
|---|--:|--:|
| the background copy | 3,252 | 0 |
| read ahead | 411 | 453 |
| blocks that a request awaited | 419 | 828 |
| for peers, and whole small files | 249 | 203 |
| all | 4,331 | 1,484 |

## The decision

- Among over 16 replicas, one with under 8 requests a second builds no copy, and reads ahead no folded pack.
- A short read for which someone waits goes to the bucket too once its peer is overdue, within an allowance.
- Bulk has a lane of its own. In a large zone that lane, and the one for reading ahead, narrow when reads turn slow.
