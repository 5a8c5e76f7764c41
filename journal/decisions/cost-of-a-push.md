# What a small push costs a server

Topic: refs and objects.

2027-01-08. This stands. [Later rates](../measurements/rates.md) replace those on 32 cores.

## The problem

The target is 20,000 small pushes a second on one repository, with the generator and the store on the same 32 cores. That leaves the servers about 1 ms for each.
They took 1.73 ms, and the benchmark's own load could not send so many.

## The load

`kedge-lab rate` is the benchmark's run with another kind of push, so it has the same faults, overloads, shards and final check. A commit edits one file of the
generated tree, and its pack of 5 to 7 objects takes about 850 bytes. The generator spends 0.37 ms on a push by `library`, and 0.6 by `git`. We did not make that
cheaper with stored blocks or ready-made packs, since those would also spare the server its inflating.

## The roofline

Two or three servers at 1,600 to 2,500 pushes a second, on a machine that others kept busy. The figures are microseconds for each push, from profiles.

| stage | before, by git | floor | what sets the floor |
|---|--:|--:|---|
| the kernel: accept, three requests, close | 140 | 140, or 65 on a kept connection | system calls on loopback |
| parsing and answering HTTP, tokens, flow control | 290 | 30 | three requests of 400 bytes |
| the listing of a view | 77 | 10 | three lookups |
| checking the pack | 220 | 45 | inflating 1.5 KB, and hashing 8 KB with collision detection |
| the proposal and its verdict | 90 | 10 | |
| following the log, on each server | 22 | 5 | |
| a tenth of a fetch | 45 | 15 | |
| folds | 26 | 5 | |
| the scheduler, the collector, and reads of the index | 300 | 0 | they fall as the rate rises |

The profile is flat. No function but the system call has over 3%.

## What each change gained

The first five were measured together, at 1,729 µs before and 1,385 after, with other changes of the same hour. The shares are from the profile before.

| change | µs |
|---|--:|
| A block of 32 KiB on the stack of a check that small pushes skip grew every push's stack to 64 KiB. Requests now also grow theirs once, while it is shallow. | 55 |
| Asking for the folder of temporary files took a lock and four `stat`s. Only a push that makes a file asks now. | 15 |
| A connection's ticket takes over the last one's place in its account, in place of ten changes of maps under the one lock. | up to 20 |
| Names of repositories and clients are checked with no regular expression. | 16 |
| Git's own query is not parsed. | not shown |
| Whole objects inflate with [the client's decoder](kedge-clone.md), which is about twice as fast. | about 20; not measured by itself |

The ingest's job had 41 fields. It is now a part for each step, and as fast as before.

## What gained nothing

- `GOGC=200`: 886 and 805 µs, against 854 and 777 in turn. The collector's share is large only in an overload, when thousands of stacks wait.

## On 32 cores: the target is missed

One machine of 32 virtual cores (AMD EPYC) held the generator, the store and the servers, with data in memory, `--memory 16GiB` and a tree of 1,000 files. Each row is one run
of 10 to 30 s, with four servers unless it says otherwise. No answer was wrong, and only the kill left outcomes unknown.

| offered | accepted a second | |
|---|--:|---|
| 20,000 by library | 7,013 | Waits of up to 10 s. The host also withheld 89 s of processor time. |
| the same on eight servers | 11,159 | Waits of up to 5 s. |
| the same on four, with `GOGC=300` | 9,631 | Steady. Accepted pushes had a p99 of 0.7 to 1.2 s, and refusals of under 0.2 s. |
| 16,000 by git | 6,871 | |
| 15,200 of 12 KB by library | 6,887 | |
| 10,000 by library, and the committer killed | 8,594 | Up to a quarter were refused before the kill too. It left 623 outcomes unknown. Nothing was lost. |
| 5,000 API commits with keys | 5,009 | None failed. The p99 was 296 ms. |

The processors are the limit. With all of them busy a push took 1.9 ms of the servers and 0.7 of the generator, over twice what the small rig had led us to expect.
Each server had 32 processors of Go's to schedule on, which may be part of that. Wherever more than that was offered, the generator also ran out of its 20,000 files.

The next limit is the collector. In the four overloaded runs with `GOGC=100` it took 4.5 to 9.8 s in a profile of 3 s, and with 300 it took 0.55. So the window does not
keep a large server's stacks few enough. The default is unchanged, since hundreds of servers on one machine would each keep about 200 MB more garbage. It should
follow the rate of allocation. After that comes following the log: about 36 µs for each push on every server, on one goroutine, which caps a repository near 25,000 a second.

## Idempotency keys

A constant gave a repository 512 MiB of them, and a token a quarter: 290 a second for an hour. A verdict must be the same on every server, so the room cannot be
read from the server that applies an entry. The receiver now logs it with the key: a quarter of its `--memory`, and never less than before. Without that floor, a small
server would have had less room than it used to. A key still takes 200 bytes of every server's heap for an hour, so 5,000 a second all day need `--memory 35GiB`. Keeping
old keys on the disk would end that, and is not built.

## ForgeMark

One server and its store on two cores, and ForgeMark on three, for 5 s at each level, once. It was built with go-git v6.0.0-beta.1, since the version that it
pins was not available. Kedge's store takes 30 ms to write. `git http-backend` had its repository in memory.

| agents | 1 | 8 | 32 | 128 | 512 |
|---|--:|--:|--:|--:|--:|
| Kedge: pushes a second; p99 in ms | 14; 83 | 93; 87 | 298; 147 | 594; 315 | 423; 1,716 |
| `git http-backend` | 45; 29 | 120; 104 | 112; 338 | 69; 1,406 | 37; 7,870 |

Neither had an error. We did not find out whether the server or ForgeMark's own three cores set the last two figures.
