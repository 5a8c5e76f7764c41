# Thousands of pushes a second, on separate machines

Topic: the log.

2027-01-08.

## The question

One machine of 32 cores runs out of processors at 7,000 to 11,000 pushes a second, since it has the generator and the store too. With enough of them,
does one repository take 20,000 small pushes a second, or 15,200 of 12 KB? If not, which serial stage stops it: the committer, a follower, the primary, or a link?

## The rig

Virtual machines of 8 cores (AMD EPYC), 2 to 3 ms apart: three stores with S3's limits, 11 or 12 servers with `--memory 16GiB`, and five or six generators of [`kedge-lab rate --by library`](../../lab/benchmark.md#thousands-of-pushes-a-second).
The tree had 1,000 files, and 20,000 to 80,000 branches took turns. There was no TLS. Each row is one run, and builds differ by [that day's changes](../decisions/ceilings-of-the-log.md).

**The hosts withheld 1 to 3 of the 8 cores from some servers in every run,** and which ones changed within minutes. Servers are drawn evenly, so those set the p99 and made most of the refusals.
A quiet rig may do better; we had none. A comparison with the last build on one machine was starved in all six runs, and is no result.

## Results

No run had a wrong answer, and each ended by checking every acknowledged branch on the servers that were alive.

| row | measured | |
|---|---|---|
| 20,000 small for five minutes, with the larger room for garbage that was then undone | 19,641 accepted a second; p50 302 ms; **1.8% refused; p99 of 486 to 1,670 ms** by intervals of 10 s. No outcome was unknown. Packs, nearly all unfolded, stayed near 45,000, and peaked at 55,000. | missed |
| The same, with a wrong bound on reading ahead | 18,784; 3,599 unknown, since a starved server could not catch up | |
| The same on the last build, for 70 s | 19,610; p50 302; 2% refused; none unknown | |
| 15,200 of 12 KB for a minute | **9,293 and 8,831, with 2,206 and 4,769 unknown.** Of 12,000 for 16 s it took 10,601. At 7,600 the p99 was 340 to 420 ms in one run of four; the others refused some. | missed |
| The committer killed at 10,000 small | Only the victim's requests failed. A second later the p99 was 320 ms. In another run it stayed at 440 to 675 for 5 s, where it had mostly been near 330. | met in one run of two |
| The primary killed at 10,000 small | The same; 364 ms. | met |
| The primary killed at 7,600 of 12 KB | The p99 held for 3 s, and then was **0.8 to 1.7 s for 5 s** while the next caught up. 246 were refused. | missed |
| The committer killed at 7,600 of 12 KB | Both runs, and another of the primary, were refusing pushes before the kill. | not shown |
| 80,000 offered, with a peak of about 24,500 | 21,700 to 29,000 for 10 s, **and then 6,100 and 13,700,** with 410,000 pushes unfolded. Refusals had a p99 of 1 to 5 s, servers ran out of their 10,000 sockets, and **641 outcomes were unknown.** | missed |
| One server of 4 cores, at 3.5 times its peak | **About half** of the peak, on the least starved of three hosts | missed |
| 5,000 API commits with keys, for 13 s | 5,012; none failed; p99 411 ms. An hour of them still needs `--memory 35GiB`. | met |

## Again, with the backlog's limit

The question was whether [holding back new pushes](../decisions/backlog.md) helps at these rates. The rig was the same, with 12 servers. No answer was wrong.

| offered a second | seconds | 1168ba40: accepted; unknown | 21e623dc, in turn | cores withheld |
|---|--:|---|---|---|
| 15,200 of 12 KB | 60 | 1,408; 26,221 | | 4.7 and 3.6 from two stores |
| 72,000 small | 60 | 8,305; 91,132 | | 1.8 from the first store |
| 36,000 of 12 KB | 60 | 3,689; 4,408 | | under 1 from any server or store |
| 15,200 of 12 KB | 20 | 9,469; 0 | 9,282; 269 | up to 1.5 from a server |
| the same | 20 | 10,066; 9 | 7,387; 0 | up to 2.8 from a server |
| 72,000 small | 20 | **9,318; 9,652** | 12,579; 267 | 1.1 from a server |
| 20,000 small | 100 | **15,005; 101** | | 3.2 from the first store |

Another run of the last row never began, since the rig's processes did not all come up. In this one the best 10 s took 19,997, with a p99 of 858 ms.

- **12 KB pushes reach their roofline** of about 10,000, which is the primary's link.
- **Overload still collapses, and may have become worse.** In both builds the committer's swaps fell to none for seconds on end. We think that refusing its own share of the load starves it, and did not check. One pair of runs cannot rank the builds.
- **The earlier 19,641 was not reproduced.** The store of the index was starved, but a loss from the new limit is not ruled out.
- **At 10,000 small pushes,** killing the primary left the p99 at 310 to 460 ms, from about 320. Killing the committer left it at **380 to 600** for the remaining 7 s, from about 285. Requests failed only in the moment of the kill.

## The roofline of each stage

| stage | cost of a small push | most a second | of 12 KB |
|---|---|--:|--:|
| receivers: HTTP, listing, check, proposal, a tenth of a fetch | 0.72 ms, shared by all servers | 11,000 on 8 cores, less what follows | |
| each server's decoding, blocks and collector | 0.3 cores at 20,000 | | |
| **each server's follower,** on one goroutine | 19 µs | 52,000 | 52,000 |
| the committer | 333 links and 20 swaps a second at any rate | | |
| the primary's folds and merges | about 60 µs, in parallel | it fell behind near 24,000, on an overloaded server | |
| the primary's uploads | 1 KB; 12.4 KB | | 10,000, at the 123 MB/s that we saw |
| **each server's link,** of about 250 MB/s | 3 KB; 16 KB | 80,000 | 15,600 |
| the index's key | 3,300 reads a second of 5,500, on 12 servers | | |

A small push takes about 250 ms on servers that are not starved: two confirmations of 22, half a gathering (18), the record's write (36), two and a half swaps with a read-back (120), and applying and witnessing (30).
So a p99 of 400 leaves 100 ms for stalls.

**Small pushes** are bound by the follower. It is 37% busy, so a server that loses half its processor time, or touches new memory, falls behind and refuses.

**Pushes of 12 KB** are bound by the links and the primary, since every server takes in every byte. At 15,200 a link is 97% full, and a server that has fallen behind cannot catch up.
Its pushes then get no verdict. When the primary is behind, other servers stand in and fold the same packs, which adds to the load: their bound of 64 MiB is a third of a second here.

## What would move them

The second has [since been built](../decisions/backlog.md), apart from its last sentence.

- Send followers only the entries, commits and trees, and leave larger blobs in the receiver's record. That changes the format, and the primary would still move 185 MB/s each way.
- Let the window close on the primary's backlog and a replica's lag, and not only on its own requests' age. Keep clients' pushes away from the primary.
- A refusal costs 45 µs of a push's 700 on a kept connection. So where processors are short, three times the load leaves at most 86%.
