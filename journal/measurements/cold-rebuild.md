# What 30 GB showed

Topic: upkeep (replaced).

Replaced by [one cache](../decisions/one-cache.md).

`kedge-lab rebuild` loads 30 GB and 2 million refs, keeps the reference load and `gc` running on one server, and has
another rebuild from the bucket. The commands and every round are in [docs/operations.md](../../docs/operations.md#repacking-and-collection). The cold
server is given another secret, which cuts it off from its peers with no switch in the product.

## The first run met the goals and was still bad

On 7587b9c a rebuild took 0.88 and 1.05 times a plain download, and refs came after 0.3 s. But a depth-1 clone of
100 MB took 30.6 and 28.3 s, as long as the whole rebuild. Large files take turns for buffers, since writes to one file
go one at a time, so forty of them all finished at the very end.

| a cold copy's packs of over 128 MiB | depth-1 clone | rebuild / download, onto disk |
|---|---|---|
| all at once (7587b9c) | 30.6 s, 28.3 s | 0.88, 1.05 |
| eight at a time, oldest first (a0a7d5b) | 2.7 s | 0.94 |

Oldest first, because every prefix of the list is closed and so of use by itself. The benchmark flatters this: its bulk
is on another branch, after `main`. In one rebuild that resumed after a kill the clone took 18 s; we did not find out why.

## A large repository was always crowded

Past 48 packs, a merge need only double a pack. Packs at the size cap count too, so in a large repository the young
packs were always merged eagerly. The run wrote 9.7 times the pushed bytes, which made us look, though `gc` and the
merging of the load itself account for an unknown part of that. The real chooser, over sizes alone, for 720 folds of
2.5 MB (`go test ./internal/repo/maintain -run Hurry -v`):

| bytes written for each pushed, after | 34 full packs | 46 | 60 |
|---|---|---|---|
| any run may double | 4.38 | 5.83 | 5.83 |
| only a run with a pack over 128 MiB, unless the small ones are crowded themselves (f90a6d1) | 3.69 | 3.92 | 3.92 |

Not counting large packs at all gave 2.92 in a throwaway version of that test, but left 142 packs after 30 GB pushed in
pieces of 256 MiB, against 48, and a lookup may probe each.

## Left as it is

- **From memory to memory a rebuild takes 2.14 times the download**, 4.0 against 8.7 GiB/s. It hashes every byte and has
  16 ranges in flight to the download's 32. We did not separate the two. At 3 GB, which fits the page cache of a disk,
  nine rounds gave 0.40 to 0.70, so the plain download is not the fastest possible everywhere.
- **Loading** ran at about 75 MiB/s, one push after another. A profile had no one hot spot.
- **A tiny, busy repository is 2.85 times stock Git's size**, by about 400 KB, which is the size of its remembered
  verdicts. Forgetting those older than the retention would mend it, but changes the rule that keeps a push from
  applying twice, and with a short retention would turn answers into "unknown".

## A loss of data, found by reading

A repack applies if its inputs are still in the list, on the ground that names never recur. With forks they do: delete
a fork, fork again into its name, and the same packs are back, in the same generation. A drop that was on its way then
replaced them with what the *old* fork had needed. `TestCollectorPausedAtEveryStepWhileItsForkIsMadeAgain` lost `main`.
A repack now carries the position of the last fork that it knew of, and is refused after another (3b18f7e).
