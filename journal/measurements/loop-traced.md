# Where the loop's last milliseconds and cores are

Topic: the log.

2027-01-10. This follows [the loop of format 9](loop-of-format-9.md), which left both untraced. **No change below was worth keeping, and the targets stay missed.**

## The waits

A throwaway build of 99249385 timed each step. Eight servers had the reference load and `--own-connections`, on 32 cores, for 10 s. These are means in ms, from a run whose loop took 99 at the median.
Its reads had no gap between them; with the gap, in a run that the host starved, the fourth row was 0.3.

| a listing | | a push's POST | |
|---|--:|---|--:|
| connecting, and the challenge | 1.1 | its read, beside the check of the pack (median) | 11.4 |
| the capabilities, for a fetch | 0.7 | from sending the entry to its durable verdict | 50.1 |
| the request and its answer, outside the handler | 0.8 | the receiver's own read | 0.2 |
| until the read is sent | 0.1 | **a swap, from one start to the next** | **32.4** |
| the store's answer, for a latency of 10 | 11.1 | of that, the store's answer, for a latency of 30 | 31.1 |
| decoding it, and applying new records | 0.5 | the later of its two writes, and encoding | 0.5 |
| the listing itself | 0.2 | answering, and making the next record | 0.8 |

So a listing's 3.5 ms are six steps of at most 1.1, and each has a thread to wake on an idle machine. A commit waits for one swap and a half, so the 2.4 ms by which a swap is late cost it 3.6, and the call to the committer the rest.
One push in a hundred waits 10 ms more, because its receiver's read was timed for the wrong swap.

| tried, or thought through | result |
|---|---|
| No gap between reads while three quarters of the share are left | 0.2 ms for each read, and 6% more reads. Not kept. |
| No gap between checks of the store | A first push took 79.5 ms for 81.1, in one run each. A bound that lets three checks be saved up failed `TestChecksOverlapButStayFew`, since a burst then passes for a slow store. Not kept. |
| Hide the POST's read behind the previous swap | Not built. A push is surely refused in an outage only if its entry waits for a call that was *sent* after it arrived. That takes one read, whoever makes it. Any answer that merely *arrives* later would save about 7 ms, and leave a push unknown that came just after the outage began. |
| Begin a listing's read at the request before it, on the same connection | Not built. It would save under 2 ms here, and a round trip or two on a real network. But behind a pool that nobody has noticed, it lists stale refs. |

A first push is five calls in turn, 73 ms at this store's true latencies, so 75 leaves 2 for three requests. A wrong guess: that the generator's wait of 4 µs for each ref was rounded up to 1 ms by Go's timers. It took 0.1.

## The processors

`perf` sampled eight servers of b51e7948 at the reference load, with 9 depth-1 clones a second. The machine was full of other work, so its threads seldom slept: on an idle one, waking them costs more.

| work | cores |
|---|--:|
| depth-1 clones: SHA-1 0.67; checking and copying the cache 0.25; the rest, mostly the socket | **1.61** |
| blocks between servers, and upkeep | 0.55 |
| `net/http`, flow control and metrics | 0.36 |
| other fetches | 0.28 |
| Go's scheduler and its monitor | 0.25 |
| receiving pushes | 0.22 |
| listings and access | 0.18 |
| following; confirming reads | 0.17; 0.14 |
| committing and peers; growing stacks, garbage and the rest | 0.12; 0.16 |
| **in all** | **4.04** |

**With the clones as they are, 2.5 cores leave 0.9 for work that takes 2.4.** In the rows for HTTP, pushes, listings and reads, no single step is over 0.08.
The second row is partly the benchmark's. Its large pushes take the repository past 128 MiB during the run, so that is sealed for the first time, and most servers begin with empty caches.

Two runs of each setting, of 10 s, on 32 otherwise idle cores:

| | cores | loop p99, ms |
|---|---|---|
| as it is, with 16 threads each; the host starved the first run | 5.56, 4.10 | 458, 143 |
| the monitor thread never sleeps deeply, and so backs off to 10 ms (`GODEBUG=schedtrace=2000000000`) | 4.18, 3.86 | 153, 168 |
| 4 threads | 4.30, 4.35 | 139, 150 |
| both | 3.80, 4.10 | 146, 153 |
| that monitor, and `GOGC=100`, so that the heap reuses its pages | 4.39, 4.02 | 139, 139 |
| that monitor, and 2 threads | 3.57, 3.75 | 327, 270 |

The monitor is worth about 0.2 cores, which is as much as the runs differ. Only the environment sets it, so a server would have to start itself again, for the side effect of a debugging switch. It was not built.

Two clones could share the start of a hash if both were sent the whole snapshot pack, and their own changes after it. That would save most of the SHA-1. But each would get old versions of files that its commit lacks, such as a secret that was removed, so it was not built.
`sendfile` from the cache might save 0.3 cores where there is no TLS. It would send bytes that had not been checked in a private copy, and was not tried.
