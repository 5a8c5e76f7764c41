# What a small push costs a server

Topic: refs and objects.

2027-01-08. This stands.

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

- `GOGC=200`: 886 and 805 µs, against 854 and 777 in turn. The collector's share is large only in an overload, when thousands of stacks wait, and [the window](push-window.md) ends that.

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
