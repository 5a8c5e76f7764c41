# An independent check of the quicker sweep and the longer backlog

2027-01-05. It had written neither [the sweep's fix](../bugs/open/slow-sweep.md), with [that of the wait for marks](../bugs/open/slow-gc.md), nor [the second fix of the backlog](../bugs/open/backlog-after-an-outage.md).

**Found and fixed:** [the backlog jammed the memory](../bugs/fixed/backlog-jams-memory.md), which that fix had caused. Two older bugs:
[an interrupted request began a retention window again](../bugs/fixed/failed-read-begins-a-window-again.md), and [a sweep outlasted an outage](../bugs/fixed/sweep-outlasts-an-outage.md).

**Staged, and held:**

| question | what was tried |
|---|---|
| Does a small collection take what others need? | Before each of its 102 calls to the store, another server made the repository too large, pushed a commit that rests on the garbage, and forked it. Both stayed whole. |
| Does an interrupted sweep skip a repository? | Some 200 stories of 51 repositories, interrupted at random until a sweep ended. Only the bug above left garbage, and none was left in 100 more after its fix. One repository always failed, and was named. A sweep was also killed at each of its writes. |
| Is its memory bounded? | 32 at once, with trees that expand to 10^40 paths, with deltas that expand to nearly 2 MiB, and with blobs of zeros. The worst took 5 MiB each, of the 16 that are allowed for. |
| Does a long outage keep a request for over 15 s? | Up to 600 requests a second that take memory in up to four steps. The longest ended after 12.3 s. |

**Read, and not staged:** A collection that was asked for earlier only moves its own time back, and still waits for every window that it does collect. So it takes no more than before.
It never goes back past its latest request, so `collected` holds. Every wait of a sweep ends with its context, so none holds up a drain.
The longer waits reserve no more memory. A client can prolong them only in its own account, and still gives way to the others.

**Seen, and left:** A sweep that is interrupted after a repository's checkpoint has not deleted its replaced files. That repository is then not idle, so they stay until a sweep a window later. No server hands them out.

**Suspected, and not staged:** on a server with no idle processor, a sweep's many short jobs go before a long `gc`, which may then get a quarter of upkeep's share.

**Changed tests:**

| test | verdict |
|---|---|
| `TestSweepAllIsResumableAndLeavesCleanRepositoriesAlone` | The old one was wrong for a sweep that does not wait: it needed a collection to end before the next visit, which only the lower rate now gives. Its assertions are the same, and it fails if the cursor is not saved. By itself it no longer interrupts a sweep that is quicker than its collections. `TestInterruptedSweepResumesBeforeWhatItWasCollecting` does, so together they are as strict. |
| `TestSweepOfManyIdleRepositoriesEndsInTime` | Stricter. Its repositories, rate and limit are the same. It is no longer expected to fail, and all must now be collected. With one collection at a time it takes 84 s, and fails. |
| `TestRelayedCollectionOutlastsThePrimary` | As strict. Its setting up moved into a function. Its cases and assertions are the same. |

**Taken out:** the earlier time, the wait for marks, the time of a relayed request, the many slots, and the cursor's wait for a visit. A test failed for each.
The new tests and their neighbours passed 30 times in a row, and those of the relay 100 times.
