# Landing: the server merges, many changes to one entry

Topic: the log.

2027-01-05. This stands.

## The problem

Agents could push 250 times a second, but not to one branch. Each push must name the branch's present value, so only one can
follow each commit. Twenty agents that rebased and retried landed 3 commits a second, with a p95 of 18 s; of fifty, ten never landed.
Commits through the API retried on the server in the same way, reached 11 a second, and wrote 43 log entries for each.

## The choice

One server merges everything that is waiting for a branch, each change onto the one before, and logs the result as one push.
Mononoke's pushrebase and Gerrit's `refs/for/` are the models. [design.md](../../internal/README.md#landing) has the rules. The options below were
reasoned about and not built, unless a figure says otherwise.

**A stack is a push with a list, not a new kind of entry.** Inline packs, uploads, intents, stale generations, the checks on objects and the feed
all come with that. The price is that the objects of a landing are checked twice, once by its receiver and once in the stack.

**Where a landing's answer is kept.** It needs one, refusals included: a landing that was refused by one stacker must not be landed by a slower one.

| in | |
|---|---|
| The verdicts of entries | They are kept by positions. With no other traffic that is 16,384 stacks, or over 300,000 answers, written at every checkpoint. |
| The receipts of idempotency keys | An hour of them is 137 MiB on every server, and a landing with no key could be refused for want of room. |
| A set of their own, for a minute (chosen) | 12,000 answers. It reuses the receipts' type. A landing with a key has one of each, so that "withdrawn" can close an id and leave the key open. |

**Keys.** A token had room for 131,000 an hour, and needs 720,000. The room is eight times larger now, with the same rule for sharing it. That many take 137 MiB of
heap and 49 MiB in the bucket, and 2.5 s to load on a busy machine, which a cold start waits for. Sorted tables on disk, as for refs, would remove both. They are not built.

**How the objects reach the stacker.** Storing each landing's pack first is simplest, but it adds a commit to every landing's wait, 200 entries a second
to the log, and garbage for each rebase. So a pack of up to 1 MiB travels with its landing, and only a larger one is [uploaded first](../bugs/fixed/refused-landing-served.md).

**Which server stacks.** The repository's committer, and not one chosen for each branch: it is warm, and is the first to know a stack's verdict.
One stack is in flight at a time. Merging the next meanwhile would save the 20 to 30 ms that a stack of 20 takes, at the cost of unwinding two when one loses.

**The receiver tries each landing first.** That doubles the merging, but on the receivers, and at the sender's expense. It is also the dry run, and it
keeps conflicts and oversized changes out of the log and out of the stack. In a profile a landing cost its stacker 1.1 ms and its receiver 2 ms.

## Finding the merge base

An agent that began five minutes ago is 60,000 commits behind, or 120,000 with merge commits. A walk for each landing is out of the question.
The earlier values that the state keeps for push listings would shorten a walk that finds its goal. But the answer must be exact when it is *no* too:
with too old a base, a change that was landed and then reverted comes back.

So each server keeps a *line* for a branch that is being landed on. It labels each commit with the oldest value of the branch that has it in its history, as far back as anyone has
asked. "Is this commit in that value's history?" is then a lookup, for any value, so requests with different snapshots share one line. A first design kept
a plain set, which was right only for the newest snapshot.

On 3,200 landings of commits from tangled random histories, stacked in memory, every clean result was the tree of `git merge-tree`. A third were refused for several
merge bases, which Git confirmed, and 37 for conflicts that Git resolves.

## What went wrong

- **A server with no peers would never land.** Its entry takes longer than a busy stacker's whole cycle, so it loses every race for the old value. A lost stack
  is now noted in the state, and the winner pauses. With that taken out, the simulation's peerless landing timed out in 24 of 24 schedules.
- **The stacker's work was charged to nobody,** so one tenant with many branches could have taken the committer's processors through eight receivers. It takes turns by owner now.
- **Waiting landings kept the memory of their trial.** With 1,000 connections on a server of 1 GiB, half were cut off, and their outcome was unknown. None is now.
- **The largest line was the one evicted,** which another tenant could have arranged to be the monorepo's. It is now one of the heaviest owner's.
- **An import of a repository with refs under `refs/for/` would have landed them.** Hence `-o no-landing`.

An independent review then reproduced these, on servers with `--memory 1GiB` and a busy machine:

- **Stacks reserved no memory.** 200 clients that merged 10 MB on many branches through four servers took the committer to 3,041 MiB; now to about 200.
  The first fix used the requests' pool. A stack then cut off the requests that were waiting for it, and half of eight clients' commits of 20 MB ended in 504.
  With a pool of their own none did. In the flood, 91 of 218 landings still end in 504.
- **The larger room for keys could be filled with refusals,** of 8 KB each: four repositories took a server to 866 MiB in 45 s. Their text now counts eight times, and the
  same flood stops at 478 MiB. That is still by repository, and keys that are accepted can take 200 MB for a token. Only keeping them off the heap would close it.
- **A client that hung up was given its bytes back,** though its landing applied.
- **Three wrong refusals:** a commit that lost a race for a ref outside `refs/heads/`; a key's repeat after its public fork was deleted; and a small change over many
  large files, which were read only for deltas.

## Results

[performance.md](../measurements/earlier-builds.md#landing) has the benchmark. Rebasing and retrying landed 9 changes a second there, with 530 pushes for each, and landing all 200.

Fifty clients that commit through the API to one branch, with keys, reached 354 commits a second, with a p99 of 198 ms and one log entry for twenty.
That was on three servers of a shared machine, at a load of 50.

`torture drill landings --seed 2001 --duration 60s` had 3,566 operations and 73 faults, and no violation. Two earlier runs of that seed failed by faults of the new drill: the first
never sent its token, and the second, with no violation, recorded no ordinary push, which the checker demands. On the final code, seed 2002 for 150 s had 9,284 operations and 172 faults, and no violation.
These runs are by the author of the code. The simulation passed 700 schedules with landings.
With the check of ids taken out, 13 of 24 show a change that landed twice.

## Afterwards: the yield was too short, and blind

The thorough simulation failed with seed 4194430: a landing through a server with no peers took 7.8 s, where 6 are allowed. On later builds about one schedule in 1,000 did.
The winner yielded for a second, but the loser spends up to 1.4 s trying its peers again before it announces, so it lost twice.

Yielding for 3 s alone made it worse: 3 of 1,250 schedules failed the other way. The winner never saw that its rival had landed, since nothing made it read the index, and then yielded again.
So the state now names one landing of the lost stack. The winner yields only while that has no answer, and reads the index meanwhile. Then 3,000 schedules passed.
