# The active view

Topic: refs and objects.

2027-01-05. This decision stands.

## The problem

Most CI systems are given one URL and one token. Git then asks for every tag at each fetch, and for every branch at each clone.
[Remembered sections](long-listings.md) made those lists cheap to send, but the client still has to read them, and that is nearly all of its time.

| option | why not |
|---|---|
| Compress the lists | It spares the link. Git's time goes on each ref, after inflating. |
| A view for each job | It is the fastest, and stays. But every job must change. |
| Shorten long lists for everyone | A list that can leave out an acknowledged push must be someone's choice. |
| **A short list that a URL, a token or an owner chooses** | Chosen. |

## What was built

The state already kept the refs that were used last, for [a push's listing](push-listing.md). One type now makes both lists. It merges some of those
refs with ranges that are listed whole: the default branch, the pinned patterns, and whatever the request named. So there is no new stored set, the cost follows
the answer's length, and long pinned ranges still come from remembered sections.

- **Only three requests are shortened:** `refs/heads/`, `refs/tags/` and no prefix at all, which is how Git 2.39 fetches by id. A request with too many prefixes to keep
  used to count as having none. It would have lost refs that it named, so it now counts as asking for everything.
- **Protocol v0 gets everything,** even at `/active`. A warning cannot be sent with its list, and refusing would break old clients that share the token.
- **A token with the view is not a limited token.** Several places took any view to mean "cannot see all refs". They now ask the grant.
- **Up to 4,096 branches and tags are all listed.** An import or a fork has no recent refs, and would have shown only its default branch.

## Measured

Real Git against two servers at 30 ms a write and 10 ms a read. The repository is curl's history with 2 million more refs, of which 605,000 are branches and tags, and 5,000 were
lately written. The machine had 32 cores and a load average over 100, so the commands took turns, and the client's CPU time is the better guide. Medians of 15, or for the
plain URL of 3 to 7 in an earlier run.

| ms: elapsed (client's CPU) | Git | own view | active | plain |
|---|---|---|---|---|
| fetch a branch | 2.55 | 70 (36) | 74 (35) | 1,219 (934) |
| | 2.39 | 71 (35) | 73 (36) | 1,375 (924) |
| fetch by id | 2.55 | 72 (32) | 77 (35) | 791 (659) |
| | 2.39 | 69 (34) | 96 (55) | 24,165 (10,926) |
| depth-1 clone, no checkout | 2.55 | 223 (250) | 261 (274) | 4,974 (3,843) |
| | 2.39 | 317 (287) | 339 (300) | 6,379 (3,700) |
| push | 2.55 | 138 (33) | 179 (64) | as active |
| | 2.39 | 140 (32) | 164 (61) | as active |

A push and its fetch take 1.22 times as long as through a view with Git 2.55, and 1.12 times with 2.39. What is left is the push's listing, at 6 µs a ref.
A shorter one would refuse more first pushes to live branches, so it was left. The server's CPU could not be told apart from that of a repack.

Under a fifth of the reference load (`kedge-lab bench --field --pushes 50 --reads 67`, no TLS, no long reads), two runs of 20 s each, in turn. Nothing failed.
A push's listing was at its longest, 8,192 refs. One run of each kind had a slow tail, which was not traced.

| ms | views | `--active` |
|---|---|---|
| small loops, p50 | 114; 115 | 171; 163 |
| small loops, p99 | 142; 588 | 746; 201 |
| real Git's loop, p50 | 231; 219 | 323; 265 |

## A wrong guess

A writer's clone used to make the server search all branches for the commit that it wanted, since "a clone never names its branch". In protocol v2 it does. The
search was excused by the longer listing before it, and under the active view would have been the only cost in proportion to all refs. It is now for v0 alone.
