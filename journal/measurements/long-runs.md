# Why pushes stalled in long runs

Topic: refs and objects.

## The problem

Runs of 40 s had a p99 near 200 ms. Thirty minutes, with a collection every minute, had 636 ms. Every minute or two, for
three or four seconds, the swaps fell from 32 a second to under 10, while fetches were hardly touched.

    kedge-lab bench --start bin/kedge --scale reference --tier reference --dev-arg=--retain=1m --warm-up 13s --duration 30m

## Steps

One run each, on one machine whose speed varies by a third. Only the last had it nearly to itself.

| step | where the data lay | minutes | loop p99 |
|---|---|---|---|
| as it was (`403bff0`) | disk | 30 | 636 ms |
| [large blobs are not merged](../decisions/freight.md), and background uploads go one part at a time | memory | 4 | 305 ms |
| and [foretelling](../decisions/foretelling.md), and cheaper clones | memory | 4; 7 | 158; 176 ms |
| much the same (`59ed4c2`) | disk | 30 | **947 ms** |
| staged packs are paced, and repacks are written back as they arrive (`7a5ca0e`) | disk | 30 | **185 ms** |

## Wrong guesses

- **Closing a generation.** It makes pushes start again, but the swaps themselves were slow, and timing them inside the
  stand-in showed single writes taking up to 700 ms.
- **The upload of a large merge.** The first stall that we looked at fell on one of 600 MB, so we shrank and paced the
  uploads. That was worth doing, and cured nothing: later stalls came in seconds when almost nothing was uploaded.
- **The stand-in's log, which is appended to and not overwritten.** Beside 400 MB of other writes, a sync took at most
  32 ms for an append and 22 for an overwrite.

Then we moved the data into memory to get a steadier machine, and the stalls went away. That was the clue, though for a
while we took it for a cure.

## The cause

`vmstat` showed 7 GB written at 2 GB a second in each stall, and next to nothing in between. The eight caches never sync,
so the kernel let their files gather until they passed its threshold, usually just after a collection had added a few
hundred megabytes to each. Then it wrote them all, and the stand-in's syncs waited in the same queue.

A real store has disks of its own, so this stall belongs to the benchmark. But a server's own reads would wait in such
a queue too. A copy now has the kernel write a repack's output back as it arrives. Pushed packs are left alone, since
most are replaced before they would ever be written.

## What is left

In 21 of the 1,800 seconds the p99 was still over 500 ms, and the slowest loop took 2.6 s. Some of those seconds had slow
fetches too, so they may have another cause. We have not traced them.
