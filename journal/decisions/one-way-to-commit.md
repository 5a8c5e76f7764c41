# One way to commit, as a state machine

Topic: the log.

## The problem

Each safety fix had added a wait and a mechanism. The committer had 54 fields, read the clock all through, and had two paths.
A busy repository's smallest pushes were carried, up to 80% of the bytes. All else went record first: a write, a swap that linked nothing, a read and another swap.
On an independent workload a quiet repository's push had gone from 86 ms to 164, and a first push from 77 to 217. In the loop, 27% of pushes went record first, and all the slowest.

A crude trial, on a busy machine, gained this at the median, each change by itself: carrying every small push 8 ms (46 at p99), read-backs beside swaps 7,
a timed early read by the receiver 13, and carrying on quiet repositories 72. It failed `TestFleet`, by reading up to 62% too many bytes.
It rejected swaps that are chained on predicted ETags (8 ms in a model; S3 documents a 409 for overlapping writes), and submitting with no read (7 ms; a drill failed).

## The choice

`machine.Step(event, now)` returns actions, and `committer` does them. The batcher, the settler, the contest and the announcer each have their own state.
[The design](../../docs/design.md#committing) has the rules. Gone are the 80% rule, the test of which entries may be carried or kept, the early look,
the wait for a record that is nearly durable, records in step with swaps, a quiet push's wait for a page, and the newcomer that gives way on a slow store.

**The index now names the write of each kept record.** A quiet repository has a new committer for each push. If only a committer's memory knew which write came
before which version, none would ever settle a record, and the index would fill. The other way was two more swaps after each quiet push, to leave a clean index. We did not build it.

Time at the committer, by a fake clock, at 30 ms a write and 10 a read (`TestEveryEntryThatFitsTakesOneWrite`):

| ms | before | after |
|---|--:|--:|
| a push after a pause of 2 s | 100 | 30 |
| a first push; a quiet repository's | the same path | 30; 40 |
| a push with a key | 60, if busy | 30 |
| a quiet push with a file | not measured | 80 |

## What each change gains

These are by the simulation's fake clock. `TestFleet` is its first phase, with 64 servers and 100 loops a second, run once for each row; a median varies by about 2 ms, and a p99 by 30.

| `TestFleet` | loop p50 | p99 | MB read | MB written |
|---|--:|--:|--:|--:|
| the ceiling | 142 | 319 | 70.2 | 16.9 |
| before | 115 | 251 | 56.9 | 13.3 |
| the machine, which never waits for a read-back | 106 | 211 | **91.3** | **18.1** |
| and reads of the header alone | 105 | 200 | 22.3 | **18.7** |
| and a wait, if the record to let go is larger than what waits | 105 | 196 | 17.9 | 16.6 |
| or if it is over half as large | 109 | 201 | 22.0 | 16.0 |
| or always, for up to half a write (chosen) | 108 | 176 | 17.5 | 15.1 |

| 8 servers, 250 loops a second, two runs of 20 s | loop p50 | p99 | requests a second | MB read | MB written |
|---|---|---|--:|--:|--:|
| before | 118, 118 | 238, 249 | 1,089 | 264 | 68 |
| the machine and header reads | 112, 113 | 180, 212 | 1,018 | 48 | 76 |
| and a receiver's read that overlaps the swap | 107, 107 | 172, 181 | 945 | 44 | 76 |

With real servers, [the loop's median](../measurements/earlier-builds.md#the-first-build-of-format-5) went from 173 ms to 155 with a redirect, and from 169 to 132 with `--own-connections`.
Those compare whole builds, so they include every other change of format 5. The p99 of 250 ms is still above the first version's 224. One loop in a hundred carries megabytes,
and those take 287 ms at the median against 235. They wait for their pack to be settled; how much of the difference that is has not been measured.

## Wrong guesses

- **That read-backs need never come between swaps.** A record is carried by one version and named by the next, and can be read back only after that. With no wait a third version has its bytes too.
  Header reads save what is read, but not what is written: 8.2 MB of the 18 were records in the index, and all headers 1.6. The ceiling stands, so a busy committer waits, which costs about 3 ms.
  Waiting only for larger records cost nothing that we could measure, but left 2% under the ceiling, which is less than two runs differ by. `awaitsReadBack` is the one place to change.
- **That a newcomer should swap at once.** Of 300 servers with no peers, a dozen each won once and began to adopt, and two fought on. The p99 was 2.5 s in five runs of six, where it had been 0.6.
  So a server with no peer that finds a fresh index still writes its record first.
- **That the committer's head always reaches the receiver.** After a rollback the replica can drop it, and on a quiet log no later head comes. The receiver now reads the record if its call has ended and it still does not know.
- **That a fork's entry could be carried.** It then counts twice in what a fork stores, which grew with the parent by more than its test allows. It is a barrier.

A quiet index rests with a carried record, so a server's old head often has one that has since been purged. A committer therefore reads the index again before it writes a missing record.

Two planted bugs, `link-closed-generation` and `store-other-bytes`, outlived 95 and 55 schedules: the index's copy of a record hides their harm. The referee now checks both rules directly.

## What came next

[Timed reads, and a shorter way for large pushes.](loop-at-its-floor.md)
