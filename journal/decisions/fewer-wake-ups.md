# Where the servers' processors go, and what waking threads costs

Topic: the log.

2027-01-10. This follows [what the loop costs](what-the-loop-costs.md). **The target of 2.5 cores is missed.**

## The problem

At the reference load, with its depth-1 clones, eight servers took about 5.4 cores, and 2.5 were wanted.
A run may count more if its repository has just been loaded, whose upkeep took 1 to 2 cores for half a minute. This is a profile of 4f1677b3 after that, on 18 cores of an EPYC.

| work | cores | floor |
|---|--:|---|
| 8.3 clones of 96 MB a second: SHA-1 | 0.49 | the same. The processor's own instructions hash 1.6 GB a second here. |
| their sockets | 0.32 | about the same |
| copying and checking their bytes, and choosing them | 0.26 | 0.1, for one read of memory |
| planning other fetches; listings and negotiation | 0.27; 0.22 | |
| `net/http`, with its small writes; flow control, tokens and metrics | 0.31; 0.18 | |
| Go's scheduler | 0.28 | |
| confirming reads; the store's client; calls to peers | 0.19; 0.16; 0.15 | |
| receiving pushes; committing; following | 0.18; 0.09; 0.18 | |
| upkeep; blocks; collecting garbage and the rest | 0.11; 0.06; 0.05 | |
| in the profile; by the kernel's count | 3.5; 4.1 | |

So clones have a floor of 0.9 cores. Those of this load are of different branches, so no two share a hash, or the start of one. Nothing else is over a tenth of the whole.

**The largest single cost is waking threads.** A server at this load uses an eighth of its four cores, and wakes for each message. Go then also wakes a second thread to look for work,
and its monitor thread, which polls every 20 µs. With no clones the eight servers switch context 48,000 times a second, about half of them the monitors'.
On a quiet machine of 32 cores, the same servers take 2.8 cores with four threads each, and 2.05 with one. We kept four, since one makes every request wait for every other: on a busy machine the loop's p99 rose from 175 ms to 257.

## What each change gains

Most are too small to time on a real cluster, whose seconds differ by 20%. Those figures are from profiles, or counts.

| change | by itself |
|---|---|
| [One connection to each peer](peer-calls.md) | A call takes a third of the processor time: 0.06 cores in the transport, and perhaps 0.2 in all |
| Flow control ticks every 30 ms, and every 5 only while something waits or many pushes are open. | 2,000 to 3,500 fewer switches a second. That would be 0.1 cores at the 40 µs that a switch costs above, but 19 shuffled windows of each on a busy machine showed no difference. |
| A POST grows its stack to 32 KiB at its start. | Growing stacks fell from 0.09 cores to 0.05. |
| Each version of an index is decoded once, whole or in part. | For confirming reads, from 0.042 cores to 0.027. |
| A run of the snapshot pack is chosen and checked in one step. | From 0.53 of SHA-1's time to 0.49, or 0.02 cores. What is left is the read of memory, and xxHash. |
| Hints go out four times a second, not twenty. | Sending and receiving them had cost 0.02 cores, and 64 KiB of garbage each. Not timed afterwards. |

## The result

These are 10 s of the reference load with clones and `--own-connections`, on 32 cores, after the upkeep that follows loading. The later build has that hour's other changes too, such as direct reads.

| three runs in turn | 4f1677b3 | 0f15e645 | target |
|---|---|---|--:|
| server cores | 6.3, 5.4, 5.5 | **6.0, 4.2, 5.1** | 2.5 |
| cores that the host withheld | 1.4, 1.5, 1.7 | 1.2, 0.4, 1.2 | |

**The host withheld processors in every run, and the generator limited four, so this is no firm result.** The cores rise with what was withheld. No answer was wrong, and no request failed.
We did not measure the default settings.

## What lost

- **Reads and writes that do not wake the monitor thread** (85601c74), by raw system calls. A lone read of the store fell from 431 µs of processor time to 329.
  But accepting and closing connections, files and timers wake it all the same. In a cluster the switches fell by an eighth, and the cores from 2.56 to 2.49, with quartiles 0.5 apart. That did not pay for `unsafe`, in code that the race detector cannot run.
- **`net/http` for the store's checked connections.** A read that is answered 304, three at a time at 10 ms, took 579 to 673 µs with it and 364 to 487 with our client, in five turns each.
  That is 0.13 cores at 820 calls a second, so our client stays. In a tight loop both look several times cheaper, since nothing sleeps.
- **A faster checksum for the cache's pieces.** CRC-32 took 80 ns for 1 KiB where xxHash took 116, which is 0.03 cores, on this processor only.

## What is left

`net/http` starts a goroutine for each request, to notice a client that leaves, and stops it again. That is up to three wake-ups for each of a loop's seven requests, and we estimate 0.1 to 0.2 cores.
Only an HTTP server of our own would save it. Page faults of a heap that is still growing were 6% of a run of 20 s.
