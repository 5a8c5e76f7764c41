# A push of a few megabytes stays in memory, and takes three steps

Topic: the log.

2027-01-10. This stands. It follows [trusted writes](trusted-writes.md).

## The problem

One loop in a hundred carries 1 to 3 MiB. Those took 199 ms at the median, so the p99 of all loops lay between the quickest of them and the slowest small ones.

**Their floor is 95 ms and the time of their bytes:** two listings' reads, the upload, half a swap's wait, and the swap. The POST's read hides behind the body. The generator spends 9 ms on making the commit and its pack,
and the stand-in 10 on hashing and storing it, which leaves 114 before a server has touched a byte.

## Where the time went

A throwaway build marked each step. These are medians in ms. The first two columns are single runs of 4 servers with no clones, on a busy machine, with 6% of pushes large. The third is the reference load on a quiet one, with `--own-connections` and this session's other changes.

| | before | after | at the reference load |
|---|--:|--:|--:|
| the listing | 14.8 | 14.1 | 13.7 |
| the generator makes the commit and its pack | 8.4 | 9.4 | 9.5 |
| the body arrives | 7.6 | 5.5 | 5.0 |
| it is checked, and the stored pack is written | 13.0 | 8.7 | 8.4 |
| the upload | 41.2 | 39.5 | 40.9 |
| the commit, and the look for the pack | 50.5 | 52.1 | 50 |
| the temporary files are freed | 1.3 | 0 | 0 |
| the fetch's listing | 14.7 | 14.1 | 14.5 |
| the fetch, beyond a small loop's | 11.2 | 5.0 | 6.4 |
| **a large loop, beyond a small one** | **75** | **59** | **62** |

## What each change gains

| change | alone |
|---|---|
| A push's two spools borrow 4 MiB of heap each, from 1/64 of `--memory`. On the disk they were read back and checked seven times. | 7 ms in the trace, with the next row |
| A small push's whole blobs are inflated once, into borrowed heap. As streams they were inflated twice, by the slower inflater. | With the row above, `BenchmarkOneAsset` went from 15.7 ms to 10.2 for noise, and from 78 to 32 for text. We did not time the two apart. |
| The fetching server reads a modest push as its ref is listed. It did so before, but paced as for a fold, so its first read left 16 ms later, after the listing had ended. | 6 ms |

## The result

Eight servers at the reference load, with 100,000 files and `--own-connections`, three runs on 32 quiet cores. The build has the throwaway marks, [direct reads](direct-reads.md) and the session's other changes to the loop. No request failed.
Each run named the generator as a limit, since it began requests late.

| ms | measured | before, from [another series](trusted-writes.md) | target |
|---|---|---|--:|
| loop p50 | **99, 97, 98** | 120 | 90 |
| loop p99 | **143, 139, 150** | 183 | 135 |
| small loops' p99 | 132, 128, 130 | 166 | |
| large loops' p50 | 155, 160, 164 | 199 | |

**Why it still misses.** At the median, each listing takes 14 ms for a read of 10, the POST's read 11, the commit 50 for 45, and the rest 3. The slowest 2% of small loops just missed a swap, which adds 15 ms, and each listing took 20.
Two thirds of them fell in the bursts or in the first seconds after the load, when the machine was up to 79% busy. Nothing in them waited for a fold or a checkpoint. We did not time Go's collector by itself.

The other modes had three runs each, of the same kind. No request failed, and all but two of the fast store's named the generator as a limit.

| ms | loop p50 | p99 | target |
|---|---|---|---|
| defaults, behind nginx with its own buffers of 4 KiB and four workers | 233, 171, 193 | 1,605, 454, 1,046 | |
| the same with 128 KiB and a worker for each core; the host starved the first run | **133, 116, 116** | **226, 176, 164** | 102; 145 |
| the fast store, with `--own-connections`, for 10 s | **35, 35, 35** | 66, 72, 71 | 28 |

The manual's settings for nginx had never been under load. Relaying clones kept its workers busy, and other requests waited behind them. We changed the buffers and the workers together, so we cannot say which did more.
On the fast store a listing takes 6 ms for a read of 2, and a commit 11.5 for 7.5.

## What was not built

- **Checking while the body arrives.** On loopback the receiver is the limit, so it would need a second goroutine, and could hide 4 ms. A sender that is slow would then hold a worker and its heap.
- **Uploading beside the check.** What is uploaded is the check's output, and its first 12 bytes have the count of the objects that are kept. Storing the client's own bytes would save 8 ms, for a second format of pack.
- **Parts side by side.** S3's smallest is 5 MiB, and an upload in parts takes three writes in turn.
- **Every server reading each pack as its record arrives.** It would save about 3 ms more, and cost 400 servers 2 GB a second.
- **Hashing the stored pack on three cores, and a pool of buffers.** We estimate 2 ms and 1.5. A pooled buffer could outlive its push in a cancelled upload.

## Three steps

`Submit` used to call back into the push for its upload, and a landing wrapped its repository in one that invented verdicts, to borrow that loop. Now `push.Do` calls `check`, `upload` and `submit`, and a landing the first two.
A stale verdict is an error of one attempt. `Upload` first makes the refusals that `Submit` would, so a push that is over a limit still stores nothing.
It deleted `Submission.Upload`, `handingOver` and the invented verdicts. `Target` still has twelve methods.

## Wrong guesses

- **That keeping such packs in memory would save 3 ms,** and was not worth hiding them from the fault check. It saves twice that, and the check now also sends assets of just over 4 MiB.
- **That `kedge-lab bench --start` measured the defaults.** `kedge dev` sets `--own-connections`. The report now says which it was, and `--nginx` measures the other.
