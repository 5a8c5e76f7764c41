# Three million idle repositories

Topic: storage and the cluster.

The design was meant to keep nothing for an idle repository: a copy, a committer and a maintenance goroutine each exist
only while there is work, and nothing scans the bucket. To find out, we pushed 3 million through 8 servers with
`--idle-after 5s`, waited, forced a collection of the heap and read `/metrics`.

    kedge-lab tail --url … --seed 5 --files 2 --commits 1 --first N --count 1499500 --clients 256 --sample 0

| a server, idle | live heap | goroutines | copies | cache |
|---|---|---|---|---|
| after 1,000 repositories | 3.7 to 3.9 MB | 27 to 28 | 0 | 0 |
| after 3 million, at first | 44 MB | 26 to 29 | 0 | 0 |
| after 3 million, with the object cache cleared | 6.3 to 7.7 MB | 27 to 29 | 0 | 0 |

The 40 MB were inflated objects. That cache is shared and bounded, so it was no leak, but it held bytes of repositories
that were gone. It is now cleared when the last copy goes.

A heap profile put the rest down to the busiest moment and not to the count: goroutines that the runtime keeps for
reuse, and two maps that had grown. The map of committers, 1 MB, is now replaced when it is empty. We did not measure again.

Nothing else had to change. Loading ran at 10,000 to 15,000 repositories a second with no failure, so a new format
cost five minutes to reload, and we loaded it three times.

We could not settle whether 1,000 new repositories a second disturb the monorepo. Its median moves by 0 to 3%, but its
p99 on these machines swings by more than a fifth with no other load at all; see [docs/fleet.md](fleet.md).
