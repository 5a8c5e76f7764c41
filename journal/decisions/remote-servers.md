# A remote server takes no role

Topic: storage and the cluster.

## The problem

The ranking ignored distance. In a trial with three near servers and two that were 70 ms away, a far one ranked first for 25 of 60 names. It then committed and repacked for all,
and the near loop went from 124 ms (p99 199) to 305 (675). One that ranked last read the index for the others, and the p99 was 354.

## The options

| option | verdict |
|---|---|
| Put remote servers at the end of the ranking. | No. The last-ranked read the index for the others, and shares are counted by the ranking's length. |
| Rank by measured round trips. | No. Servers would disagree, and each disagreement is a rival committer. |
| Leave them out while any near server is fit. | Chosen. Every role goes by the ranking, so it is one condition. Remote servers that reach only each other still agree on a committer. |

Two more things were needed, both found by reading the code.

- **A remote server has a zone apart,** which is its own unless it names one. So no near server asks it for blocks, and three that fall silent do not make the near ones give up their own zone.
- **It is four times as patient with peers.** A ping is late after 60 ms, so all of its pings were, and it would have taken its pushes to the second in rank.

## The figures

`go test ./lab/fleet -run TestFleet -v -servers 5 -remote 3 -pushes 60 -duration 20s -own-connections -refs 1000 -branches 300`, on the fake clock, three runs each. Pushes go through all five servers.

| pushes through near servers | p50, ms | p99 |
|---|---|---|
| all five are near | 83, 84, 84 | 133, 114, 130 |
| three are 70 ms away, without the flag | 262, 265, 260 | 347, 317, 323 |
| with it | 84, 82, 83 | 113, 114, 112 |

With `--own-connections` a fetch of a small push through a remote server [crosses once](fetch-after-its-listing.md), which `TestRemoteServersCommitOnlyWhenAloneAndFetchInOneCrossing` checks. It was not run on real machines.

## Not built

- A server that has confirmed nothing for a second reads the index once more, to refuse Git's request that has no token. `http.proactiveAuth=basic` avoids that, and [a busy replica stays confirmed](newcomers.md#where-the-rest-of-that-tail-goes) between such requests.
- A push crosses four times, and takes about 300 ms. A prototype saved one crossing by timing the receiver's read from the call. A distant client of a near server is as fast, so we left it.
