# A mirror tells Git of few tips

At 250 pushes a second, [a mirror](mirror.md) from Kedge lagged by 2.1 to 5.2 s, and the target is 2. We had guessed that the fix was to fetch the next changes while the last are pushed.

## Where a pass went

Git's own trace of a pass of 150 refs, among 25,000, to another Kedge:

| step | s |
|---|--:|
| five walks that each first read 10,000 known tips: two in the fetch, and one each for LFS pointers, the pack's size and the pack | 0.76 |
| `index-pack` in the fetch | 0.31 |
| negotiation, and the server's pack | 0.11 |
| deltas and compression | 0.08 |
| the target, and the rest | 0.25 |

So half of a pass did not depend on what had changed. A survey also spent 0.4 s in the log, to learn that values which it had written a second before were its own.

## What each change gained

Single runs at 50 pushes a second with `--follow 5s`, so that each pass has the same work:

| change | a pass |
|---|--:|
| before | 1.4 to 1.6 s |
| The walks get the refs' old values, the last 500 tips and 500 others. | 1.05 to 1.2 |
| The fetch gets the old values and the last 500 tips. | 0.9 to 1.0 |

The lookups are skipped for values that the process wrote. That was not timed alone.

Fewer tips can only send more than is needed: a new ref on a long branch that is not in the sample brings that branch again. So a pack of over 16 MiB, or any LFS pointer, is judged again with 10,000.
The fetch has no such second try. With over 500 refs, it may download such a branch once more.

## The lag

`kedge-lab bench --pushes 250 --steady --quiet` on a linear history with 25,000 refs, and `kedge mirror --push --follow 100ms`. The load, both clusters and the mirror shared three cores of a busy machine.
The store took 30 ms to write and 10 to read. Each range is of all the passes in about 25 s, after the three that catch up.

| target | before, s | after, s |
|---|---|---|
| another Kedge, three runs each in turn | 1.9 to 3.8; 1.4 to 2.5; 1.2 to 2.4 | 1.0 to 2.2; 0.8 to 1.4; 0.8 to 1.3 |
| the same with bursts, and `--follow 1s` | | 1.5 to 1.9 |
| the same, and one push in a hundred carries 2 MiB | | 0.9 to **2.2** |
| a folder, with Git 2.56 | | 0.9 to 1.6 |
| a folder, with Git 2.39 | 2.3 to 3.3 | **2.2 to 3.1**, and 2.8 to 4.2 when the machine was busier |

Git 2.39's `receive-pack` takes 0.7 s of each 1.3 s pass, mostly to read its own refs, and 2.56's takes 0.17. The lag is two passes, so overlapping the fetch would still leave about 2 s there. It is not built.
A survey lists both sides, so with millions of refs the lag rises by that time, once in a hundred such times. That was not measured.

## The guide, followed to the letter

Three servers carried 30 pushes and 40 reads a second to another repository, and none failed. The old host was Gitea 1.25, with this project's history, a pull request, and Git's credential helper.
One client pushed `main` there with a new LFS object each time, and another forced seven branches on Kedge. The first mirror was killed and started again.

| | |
|---|---|
| lag from Gitea, with `--follow 1s` | 1.5 to 1.7 s |
| lag to Gitea | 1.5 to 2.1 s, after 4.4 at the start |
| from archiving the old repository until `--finish` returned | 0.4 s |
| afterwards | The refs that Gitea owned were equal, every LFS object could be fetched from both hosts, `verify` passed, and the first mirror had exited. |

From a Kedge of 21e623dc, 51 repositories, one of them at 50 pushes a second, were finished in 1.3 s. No step failed.
