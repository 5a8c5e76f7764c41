# A load generator that checks everything and stays out of the way

Topic: checking.

The benchmark must send 250 pushes and 333 reads a second, eight of them clones of 100 MB, check every answer, and
share a machine with the servers that it times. All figures here are from a 32-core machine that other work kept busy
(load average 40 to 100), so compare them only with each other.

## Recipes instead of repositories

Real `git` cannot play the clients: each would need a clone, and each command starts several processes. So the lab
keeps a model in which a file is a list of seeds, and a commit shares all but the changed paths with its parent. The
reference repository (100,000 files, 20,000 commits) is rebuilt from its seed in 1.8 s, and the model says exactly which
objects any fetch must bring. It loads into Kedge by ordinary pushes, 2 million refs included, in 25 s.

To keep the imitation honest, one test compares its requests with the real program's, and real `git` runs a sample of
loops in every run. Watching the real program showed three costs that a careless generator would skip: a first request
without credentials, a listing of all tags in `git fetch URL refs/heads/X`, and a listing of all branches in
`git clone --depth 1 -b X`. All three are sent.

## Checking clones

`go test ./lab/gen -run '^$' -bench CheckClone -benchtime 3x`, on a 96 MB pack:

| check | each | at 8.3 clones a second |
|---|---|---|
| inflate and hash every object | 2.45 s | 20 cores |
| recognise compressed bytes that were checked before | 0.19 s | 1.6 cores |

Checking only a sample of clones would also have been cheap, but would miss a rare wrong answer. Recognising keeps every
clone checked. `TestMemoHidesNoFlippedBit` holds the two ways to the same verdict.

## Keeping the generator's delays out of the figures

The generator reports its own lag: the time from when a request was due until it began. The first two runs of
`kedge-lab bench --start bin/kedge --scale reference --duration 20s` had a lag p99 of 153 and 22 ms. `GODEBUG=gctrace=1`
showed mark phases of up to 540 ms while clone buffers were being grown, and a heap of 5.8 GB. With those buffers mapped
outside the heap, the index of a pack reused, and rarer collections, the next run's mark phases took at most 56 ms and
its lag p99 was 12 ms. That is one run, and the server changed in between too. On a saturated machine the lag is still
hundreds of milliseconds, which is why it is printed.

## Wrong guesses

- The client asked for `report-status-v2`, as Git had of stock Git. Git asks only for what is offered, and Kedge
  offers `report-status`, so the first push to Kedge got no report. The client now asks for the older one.
- Live branches were first created 500 to a push. Kedge takes so large a push for an import and leaves its refs out of
  trimmed listings, so with plain URLs 45% of pushes failed. Agents create branches one at a time; the set-up now creates
  100 to a push, and none fails for that reason.
- A profile at 1,000 pushes a second had 30% of the generator's time in copying and clearing memory. Reusing the buffers
  of small packs made no measurable difference to its CPU (2.63 cores before, 2.66 after, one run each).
