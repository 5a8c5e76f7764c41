# An attempt to break the merge queue, reverts, offboarding, traces and the audit trail

2027-01-10. An independent check, which read the code and then ran the real programs for about 35 minutes.

## What was found

No untested tip, lost change or leak was found, and no rule of the log had to change.

| find | state |
|---|---|
| [A repeated `git push -o wait`](../bugs/fixed/repeated-wait-sets-the-queue-back.md) set the queue back, and denied that it had landed. | Fixed |
| [An expired branch with a queue](../bugs/fixed/queued-branch-stops-expiry.md) kept all others from expiring, and failed `gc`. | Fixed |
| [A ref with a candidate's name](../bugs/fixed/ref-with-a-candidates-name.md) made a server log refused steps without end. | Fixed |
| [One agent can stall a queue](../bugs/fixed/one-agent-stalls-a-queue.md) by cancelling. | Open |
| The page said to put a change on top of one that it needs. After a squash or a rebase, that change is dropped. | The page says so. |
| `kedge mirror --force` gives a queued branch an untested tip, as it passes required checks. | The page says so. |

## The queue

A throwaway test made random moves for 50 s on three servers. It landed by Git and from branches with three strategies, with stacked, conflicting, failing, repeated and 2 MiB changes. It cancelled landings, deleted sources and candidates' refs, collected, forked, restored, killed and wiped servers, paused them, and hung the store. It read the feed as CI would. It demanded that each tip had passed, that each wait ended once, that each landed file was on the branch, and that `git fsck` and `verify` passed after every cache was lost.

| runs | result |
|---|---|
| 3, with SHA-256, Git 2.56 and a retention of 6 s | All passed, with 646 waits. |
| 3, with SHA-1 and 15 s | One passed. Two said "landed twice", by a rule that also counted two waits of one commit that end in the same event. The later runs counted the events' landings instead. |
| 3, with SHA-1 and 10 s, after the fixes | All passed, with 164 waits. |

One of the two that failed also ended with a ref under `refs/waits/` that no landing had, so it never reached its last checks. A later run left one too, and its events showed that a restore had brought it back. The page now says that restores do so.

These were each tried once, and held:

- Pushes to the branch and under `refs/queue/`, also with options that claim a mirror.
- A `max_push_bytes` that is smaller than a candidate, with 30 changes.
- CI's view of candidates with `active_by_default`, and with a token of the active view.
- A promoted copy of the bucket, made with two candidates pending, whose changes had LFS files. It landed both.
- A wait that began at level 8 beside the last release, and joined a queue after the raise.

A writer with no ref prefixes can block `-o wait` by making the ref `refs/waits/main`. The refusal says that names clash, and not which.

## Reverts

They worked beside a server of the last release, and a repeat changed nothing. A followed revert ends with an error when its repository is deleted. The comparison with `git revert` was only read, since a generated test makes it.

## Offboarding

After a suspension these were refused, or got nothing new: open streams and long polls of the feed, an LFS link made before it, a comparison from a fork, a creation, undeletes into and out of the owner, the audit trail, and anonymous reads. The suspension was in the promoted copy.

The export had tags, notes, other refs, the LFS objects of all of them, an empty repository and a fork. The deletion left `Globex/other` and `globex-2/other` alone. Revoking a subject was only read, and refused at level 8.

## Access lines and traces

None of 122 lines, and no span, had a token or the cluster's secret, although tokens were sent in a query, as a user name and in a form. In each line the phases, waits and parts of the commit added up.

## The audit trail

Ten names had random commits, deletions, undeletes, creations, collections, purges and forks for 35 s, with a retention of 1 s. Read in pages of 7, the trail had all 830 commits and all 312 deletions, in order. No server was killed in that run.

## A wrong guess

A server of the last release stacked none of a new server's landings, and two new fields of a grant seemed to be the cause. Leaving them out changed nothing. The two releases cannot call each other at all, as the changelog says.

## The tests that were changed this round

Each is as strict as before, but for three that follow a promise which was reversed on purpose: a wait outlasts its token's expiry, the session's cookie is `Lax`, and a delay that no limit mends does not hold the link down. The first and the last have gained cases for their new promises. The diffs were read, and these tests were not run for that.
