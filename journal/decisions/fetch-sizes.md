# A fetch sends no more than stock Git's server does

Topic: refs and objects.

2027-01-09. This decision stands. It replaces parts of [serving fetches](serving-fetches.md) and of the [commit graph](commit-graph.md).

## The problem

An independent check found four ordinary fetches that were sent a thousand times what stock Git sends. Each came from a rule that saved
processor time, and had been judged on pushes by Git to one branch. The target is 1.5 times stock's bytes plus 4 KB, in every step.

## How it was measured

    KEDGE_TEST_LONG=true go test ./internal/git/upload -v -run 'AsSmallAsStock|LargeThings' -size-seeds 24

Each seed tells a story of pushes as Git, libraries and the API make them, with amends, merges, renames and repacks. Full, depth-1, deepened, blobless
and treeless clones follow it in both protocols, from Kedge and from stock Git 2.39. Stock's objects are loose, so it searches for every delta afresh. A step
fails if it is over the target, or takes more requests than stock. Before the change, 121 of 413 steps failed. After it, none of 1,029 did, in 14 seeds, nor of 811 in 12 seeds that had not been run before.

## What each change gains

Each row turns off one change. The stories are seeds 0, 1, 3 and 4, without their two closing steps: 262 steps, whose fetches take 7.6 MB from stock Git.
The last columns are the fixed case that shows the change best.

| without | steps over | MB | its case, bytes | with it | stock |
|---|--:|--:|--:|--:|--:|
| nothing | 0 | 7.7 | | | |
| any of them | 72 | 14.8 | | | |
| weighing a small span before "ready" | 3 | 7.9 | 401,659 | 2,122 | 2,127 |
| stock's limit by date on the search for a have | 0 | 7.7 | 401,650 | 2,064 | 2,074 |
| deltas between whole versions of one fetch | 17 | 12.5 | 2,046,060 | 3,257 | 3,387 |
| an earlier version, if the previous one waits for this | 5 | 8.7 | 247,929 | 3,213 | 3,387 |
| deltas for files that do not compress | 28 | 10.4 | 400,713 | 571 | 568 |
| deltas from 2 to 32 MiB | 0 | 7.7 | 1,651,441 | 764 | 705 |
| deltas for entries of 80 to 256 bytes | 0 | 7.8 | 46,463 | 19,191 | 18,721 |
| a recent blob of like size, for want of a version | 1 | 8.2 | 145,192 | 30,599 | 30,230 |
| thin packs under a filter | 34 | 8.2 | 24,865 | 525 | 535 |
| ten haves as bases at a cut, in place of two | 0 | 7.8 | 50,617 | 780 | 769 |
| dropping what a revert brings back | 0 | 7.7 | 24,148 | 708 | 718 |
| new deltas in a far fetch, where none is prepared | 0 | 7.7 | 313,410 | 86,376 | 334,311 |
| passing over an eighth of the bytes | 0 | 7.4 | | | |

## The choices

**Negotiation.** Stock's rule alone would add a round to every fetch of a branch that forked before the client's 16 newest commits. So a span of up to 32
commits is still ready, if the client has named all that it has, or if the commits that it might have and not have named weigh under 3 KiB. It lacks
the wants, and it would have named a commit that is newer than its oldest have. What is left takes one more round than before, as with stock Git:
a branch with over 3 KiB of older commits, or a depth-1 fetch of over 3 KiB into a clone of 16 commits or more, none of which it descends from.

**One rule for new deltas** replaces three: never above 2 MiB, never within one fetch, and never on a base more than two deltas deep. An entry that could be
copied is passed over while such entries take under 1 KiB and an eighth of the pack. After eight tries in a row that gain nothing, that count starts
again, so 500 unrelated files take under 63 tries. A request's tries may read 64 MiB, and 32 bytes for each that they could save. The old rule had no such bound.
Requests for one large delta wait for the first, so only that one reserves memory.

**The loop's large pushes** replace a file that does not compress. To try it would read the old version, perhaps from the bucket. If its pack has a
delta on an older pack, the pusher has searched already, so it is not tried.

**A partial client** gets a delta only on an object that passes its filter. One that has since widened its filter lacks some, and Git asks for those in one request.

## What it costs

`BenchmarkMonorepo`, 1,000 requests, three runs each on an overloaded machine. The counts are exact; the times show no difference beyond their spread.

| request | bytes rebuilt, before | after | allocations, before | after | bytes sent, before | after | ms, before | after |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| one commit | 25,739 | 24,168 | 394 | 389 | 2,667 | 2,792 | 0.33 to 0.59 | 0.34 to 0.49 |
| 100 behind | 4,272 | 4,688 | 3,068 | 2,977 | 179,039 | 182,984 | 3.1 to 4.6 | 4.0 to 5.1 |
| depth 1, from the parent | 0 | 0 | 164 | 160 | 2,005 | 2,130 | 0.18 to 0.24 | 0.18 to 0.32 |
| depth 1, 100 behind | 8,491 | 8,733 | 1,418 | 1,322 | 124,211 | 128,562 | 2.4 to 2.6 | 2.1 to 2.8 |

The second row looked slower, so it was profiled over 3,000 requests: 12.8 s before, and 13.1 s after.

A far fetch pays for its smaller pack once, and the deltas are then remembered. This is Kedge's own history, repacked and with a commit graph:

| commits behind | kB, before | after | stock | first request's ms, before | after | stock |
|--:|--:|--:|--:|--:|--:|--:|
| 10 | 133 | 39 | 36 | 5 to 7 | 5 to 6 | 24 |
| 100 | 905 | 484 | 486 | 24 to 31 | 34 to 60 | 144 |
| 300 | 3,383 | 2,742 | 2,714 | 54 to 71 | 105 to 114 | 308 |
| 1,000 | 7,202 | 6,961 | 7,042 | 32 to 47 | 64 to 86 | 508 |

## What we got wrong

- We took a have's parent for a have, as Git does, but left out Git's limit by date. One seed of 30 then resent a branch.
- We took the client's two commits that are nearest by level for the best bases. They are often of other branches.
- We first trusted a thin pack's maker for like blobs too. A merge of packs also makes thin ones, and one seed of 24 was then over.
- The first tests of the bounds counted reads with a counter that the packer replaces with its own, and so counted none.
- We first passed over 2 KiB, and the tables above are of that build. With Git 2.56 as the oracle, one step of seed 5 then took 5,493 bytes for stock's 910, which is 32 over the target. With 1 KiB it takes 4,049. The rest was acknowledgements, which we guessed and left.
- Kedge acknowledged every commit in common, in every round. Git 2.56 leaves out one whose child it has acknowledged. With SHA-256 each line has 73 bytes, and one step of three rounds took 18,936 to 19,063 bytes for stock's 9,709 to 9,866, which failed CI.
  Protocol v2 now has that rule too, unless the child is shallow or the client deepens. In six seeds the nearest step is then 3,594 bytes under the target, with either hash.

## Still over the target

- A file of over 32 MiB is sent whole.
- A file that does not compress is sent whole where storage has ended its chain of deltas, if Git pushed it.
- Similar files at different paths share nothing in a clone, a deepening or a far fetch, unless they are stored as deltas.
- A copied file [may be sent again](../bugs/open/cheap-copies-sent-again.md), and `--deepen` in protocol v0 brings all that a plain fetch would.
