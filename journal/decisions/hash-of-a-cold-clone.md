# A cold clone learns its hash with no read

Topic: the log.

2027-01-10. This stands. It follows [SHA-256](sha256.md), which caused the problem.

## The problem

Git's first answer in protocol v2 names the repository's hash. A server with no replica confirmed a whole snapshot for that, though the request before, which had no token, had just read the index.
So a cold clone behind nginx took 58 ms where the release took 47. With `--own-connections` it lost what [the fetch's use of its listing](fetch-after-its-listing.md) had gained, and stayed at 46.

## The options

| option | verdict |
|---|---|
| A flag in the index, which says that some entry has proposed SHA-256. | Not built. A committer does not judge, so the flag cannot say that a hash is fixed. A server whose index is a second old would name SHA-1 just after a first push had chosen the other, and the clone would be refused. |
| The hash of the carried record's push. | Not built. That push may have been refused for its hash. |
| **Build the replica from the index that is at hand, and confirm nothing.** | Chosen. A warm replica already did that. |
| **Take it from a checkpoint inside that index, if no generation has closed since.** | Chosen too. The tables are then read beside the listing's read, and the packs are opened as soon as the state is there. |
| Answer the first request before the check of the store has ended. | Not built. It would save 10 ms more. But the hash would have to come from replaying an index that may be another store's. |

## What it gains

Reads in turn, by count. The first two are the index and the check of the store.

| `--own-connections`; the defaults | the release | before | now |
|---|--:|--:|--:|
| all its records are in the index | 4; 4 | 4; 5 | **3; 4** |
| it has been collected | 4; 4 | 4; 5 | 4; **4** |
| it has other records to read, and no checkpoint | 4; 4 | 4; 5 | 4; 5 |

**So the last kind still waits for one read more than in the release, behind a proxy.**

By itself, on 32 quiet cores with `--own-connections`, `kedge-lab tail` took 36.6 and 37.0 ms at the median in two runs. It had taken 46 in an earlier series. Its repositories are of the first kind.
The target of 34 is missed: the three reads take 32.3 ms in the server, and a connection, four requests and the generator the rest.

## The checks

`TestColdReplicaTellsItsHashWithNoOtherRead` counts the wait on a fake clock. In the simulation a name comes back again and again, with either hash or none, and cold servers are asked. It catches the planted bug `hash-outlasts-a-deletion`.
