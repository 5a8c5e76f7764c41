# One end for each wait, and one judge of landings

Topic: the log.

2027-01-10. This stands.

## The problem

An independent check ran agents on the merge queue, and found thirteen faults in plain use. They had two causes. A repeated `git push -o wait` guessed its answer from what was there now, so it began again whatever had ended without a trace. And direct, waiting and queued landings each had their own copy of the rules.

## Where an end is recorded

| option | why not, or why |
|---|---|
| The events, which have every end already | They need no new format. But they expire, and a question would then land a cancelled change after all. Each first push would search them too. |
| A row for good | At 50 changes a second that is 4 million rows a day. |
| **A row that is forgotten with the checks** | One look-up. It lasts for at least a million reports, and by then the commit's own pass is forgotten too, so nothing lands unseen. An undelete keeps it, and a fork does not. |

A change is a holder, a commit and a branch, which is what the name under `refs/waits/` already said. It is not the token, since agents mint new ones. After an end it is not the options either: a push with other options may be a question with a new trace id, and we do not guess.

To wait anew, a push names the position of the wait that is over. A bare switch would make the new push unsafe to repeat, which is the fault that we began with. The API needs none of this, since its repeats have keys.

## One judge

`Lander.judge` is asked when a request arrives and again at its turn, and `Lander.resume` just before it lands. Only a refusal ends a wait.

- **A fork's source** is in another log, which cannot drop a wait here. So it is read at the last moment. A deleted fork counts as a deleted source: an unwanted drop can be repeated, and an unwanted landing cannot be taken back. A commit's id still outlasts its fork.
- **A stale revert** could be found in the events since its wait began. The log ends it instead: that is at once, and needs no retention.
- **An undo on top of a waiting change** could be merged after that change. But the first may still fail, or be among a search's suspects, and a queue without a chain cannot park. It is refused.
- **A wait with nothing to do** first got a 201, on paper. Programs that follow a 202 would have broken, so it begins, and ends in the next entry.

## What it cost

`go test ./lab/e2e -run TestMeasureAQueue -v -queue 3m` offers 50 changes a second, with CI runs of 10 s. `-spoiler` adds an agent that replaces a landing which has passed, every two seconds. Each row is one run. The three ran at once, on 11 cores of a shared machine.

| build | changes landed in the two whole minutes | runs of CI for each | median wait | p99 |
|---|---|---|---|---|
| 81d06a91 | 2,944 and 2,944 | 1.034 | 23.4 s | 53.0 s |
| With these fixes | 2,880 and 3,008 | 1.034 | 23.8 s | 53.1 s |
| The same, beside the spoiler | 2,880 and 2,992 | 1.035 | 23.8 s | 53.6 s |

Changes from forks, and a spoiler that takes new names, were not measured.
