# The merge queue is drawn by the log, and searches beside its chain

Topic: the log.

2027-01-10. This stands.

## The problem

A trial platform with 30 agents broke `main` with two changes that had each passed. A required check was of a landing's source, and nobody tested the merge. The target: 50 changes a second, CI runs of 10 s, one change in a hundred that fails alone, and one in a thousand that fails only beside another.

## The arithmetic

A chain of candidates, each on the one before, lands all up to the first culprit in one run of CI. That is 1,000 changes on average, so at most 100 a second, and only if a culprit costs the chain one run. A search that holds the chain up takes three more runs for 64 changes, which leaves 25 a second. So the search must run beside the chain. It needs no new commits: the failed candidate's own history has every beginning of it, so a search only makes refs.

## What was built

- **The state** is one `wal.Queue` for each branch that has work, in the manifest: up to 32 candidates and 16 searches, each of up to 64 pairs of a position and a commit. The changes are the waiting landings that we had, and those in no candidate are one more row each. A repository with no queue has a nil slice.
- **The log draws every conclusion** that needs no objects and no tokens, in the entry of the report: cutting the chain, narrowing a search, dropping the culprit, [unless it failed beside changes that still wait](../bugs/fixed/withdrawn-fork-change-gets-another-dropped.md). `Queue.Next` is a pure function of that state, and says what is left: land, build, or put the refs right.
- **A step is a push.** So collection, the feed, history, hooks and the copy needed no change. The log moves the branch only to a candidate whose own checks it has just judged. A rival's or a late step is refused.
- **A candidate's ref is named for its commit,** and the refs are derived from the state. One comparison makes the new ones, deletes the old, and clears away those that a fork, an undelete or a restore has brought.
- **A refusal on the chain is not final,** since the chain may fail. Each change is tried on the branch too, and only that answer drops it. One that fits only there is parked until the chain lands or is cut. It costs a second merge, and saves storing reasons.
- **No clock.** A candidate behind *d* others needs *d*² changes, up to 64. A lone change goes at once.

## Figures

`TestAQueueKeepsUpWithFiftyChangesASecond` runs the real log with a fake clock: 15,000 changes, and 200 ms for a step. Each row changes one constant or condition. The time is from a change's beginning to wait until it lands, of which 20 s are its two runs.

| variant | runs of CI for each change | median | p99 |
|---|---|---|---|
| **As built** | 1.032 | 22.4 s | 56 s |
| No candidate is made while a search runs | 1.039 | 280 s, and growing | 335 s |
| One candidate at a time | 1.024 | 19 min, and growing | 37 min |
| A chain of 8 | 1.027 | 84 s | 120 s |
| A chain of 16 | 1.032 | 24.8 s | 57 s |
| A candidate as soon as there is a change | 1.055 | 27.6 s | 58 s |
| *d* changes in place of *d*² | 1.052 | 22.0 s | 54 s |
| A search splits 2 ways, not 4 | 1.030 | 22.6 s | 65 s |
| 8 ways | 1.037 | 22.4 s | 53 s |

The real programs ran once: `go test ./lab/e2e -run TestMeasureAQueue -v -queue 5m -timeout 20m`. That is three servers and the stand-in, with 30 ms added to each write and 10 ms to each read, on a shared machine of 32 cores with a load of about 50. Each change squashes one new file into a small repository. Of 15,000 changes, 14,835 landed in 217 moves of `main`, and just the 165 culprits were dropped. The four whole minutes landed 2,944 to 3,008 each. There were 1.034 runs for each change, the median wait was 22.6 s, and the p99 was 71 s. A large repository was not measured.

## Tokens

A waiting landing used to die with its token, because a revocation is forgotten after the token's expiry. It is in fact kept for a day longer, as slack for clocks. Half of that is now the landing's: it outlasts its token by 12 hours, and an expired token can still be revoked. With no bound, the list of revocations could never shrink.

## Wrong guesses, and what is left

- Every candidate first had a ref. But a fast-forward's candidate is its source, and a CI that reports `pending` when it sees a ref would take the source's pass back, again and again. Such a candidate now has no ref and no run.
- The queue believes a failure. If a flaky test fails a candidate, all its probes pass, and its last change is dropped. To run the culprit once more would not tell: its partner may not have landed yet.
- A squash's successors are recorded when its candidate is made, so a candidate that is given up leaves rows that count for nothing.
- A queue whose server dies in a quiet repository waits for the webhooks' patrol, up to about 15 s.

## Reverts

A revert needed no strategy of its own. Its receiver commits the reverse on the branch as it is, and lands that by rebase, or has it wait. Its copies have different ids, so each logs the option `reverts=ID`, by which a late one is known. It does not skip required checks: its commit is new, and can break the branch as any other can.
