# Where the CPU and the heap go

Topic: refs and objects.

## The problem

The baseline met the latency targets with views, but used 4.1 to 4.8 cores against a target of 4, and 335 to 789 MiB of
heap against 256. Profiles came from all eight servers at once, under the reference load, with `KEDGE_PPROF=127.0.0.1:0`.

## Heap

The largest item was download buffers: a file of 2 MiB took one of 8, and a fold took many. The next was the list of
events since the checkpoint, copied for every batch. Sizing buffers to their files, sharing that list between states, and
`GOGC=50` together took the peak from 386 to 444 MiB down to 156 to 170 (three runs each, `28b931c`). Later features
brought it back to about 200.

## CPU

| share of a profile | |
|---|---|
| 40% | clones: 17% SHA-1, 8% writing to sockets, 5% reading remembered chunks, 6% walking the snapshot |
| 8% | collecting garbage |
| 7% | the scheduler |
| 5% | downloading packs from peers |
| 4% | receiving pushes |
| the rest | HTTP, confirming reads, incremental fetches, following and repacking; none above 4% |

- **Fewer processors for each server.** Eight servers that each think they have 32 keep 32 pools of every buffer. The
  guess was that this cost CPU. It did not: 5.0 cores with 8 or with 32, in turn on a noisy host, though the heap was 40
  to 60 MiB smaller. With 8, the busiest server starved its own committer in bursts of plain fetches. `kedge dev` gives 16.
- **A third as many records** ([pacing](../decisions/record-pacing.md)) cut the storage bill by 30%, and CPU by nothing measurable.
- **No delta search for large files that did not compress.** It took 12 ms of each large fetch, and never succeeded.
- **Hurrying a pushed pack when its ref is listed,** not when it is wanted. The median large loop went from 217, 211 and
  205 ms to 195, 211 and 203. That is inside the noise; it was kept because it can only start a download sooner.
- **Reusing the SHA-1 state of a clone's unchanged prefix** would attack the largest item. But a pack starts with its
  object count, so it would help only commits that add no file, which is true of the benchmark and not of real work. Not built.

That left 4.07 to 4.64 cores. All of this tuning used runs too short to hold a collection, which was a mistake: thirty
minutes with one every minute took 6.0 cores and 462 MiB.

## A second round

| step | why |
|---|---|
| [Clones are cut from an earlier one, and sent without a copy](../decisions/sending-less.md) | All but SHA-1 fell by half. |
| [Large blobs are not merged](../decisions/freight.md) | A fifth to a quarter fewer bytes to write and download. |
| A peer's chunk is streamed to the disk | Buffers of 8 MiB were a third of all that was allocated, because each collection emptied their pool. |
| A repack's output is downloaded two chunks at a time | A large one had taken 128 MiB of buffers. |
| An index is decoded once | A server is sent each many times, and that was 1.7% of its CPU. |

They were measured together. In turn with the baseline, three times each, CPU went from 5.06, 4.21 and 4.45 cores to
3.61, 3.93 and 3.66, and the heap from 379, 328 and 292 MiB to 135, 146 and 150. SHA-1 is now a fifth of the CPU.
