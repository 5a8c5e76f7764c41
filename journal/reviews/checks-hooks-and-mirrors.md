# Checks, shared hooks and mirrors

2027-01-08. An independent check of three features that change the log, by a model that wrote none of them. It was short, mostly reading, and ran nothing under load or faults.

## Found

- **A manifest left out every shared hook.** Checks and shared hooks were written side by side, and each gave a fact the key 171. `TestEachFactHasItsOwnKey` caught it once both had landed. `WaitCounts` now has 172.
- [A mirror that had been replaced deleted a ref that Kedge owned](../bugs/fixed/replaced-mirror-goes-on.md).
- [A mirror finished without the refs that its token could not see](../bugs/fixed/mirror-through-a-view.md).
- [A second `--finish` reported success for refs that were never copied](../bugs/fixed/finish-with-other-patterns.md).

## What held

| suspicion | how it was judged |
|---|---|
| A token for other repositories reports a check to a public one. | Run once: it is refused. |
| Stored events of waiting landings change the listings of past positions. | Run once: they are the same before and after collection. |
| A branch that is named like a commit's id takes that commit's check. | Read: a full id is never looked up as a ref. |
| A fork inherits checks, or a checkpoint changes a verdict. | Read: every reader of rows skips exactly those that a checkpoint may drop. |
| A landing outlasts the revocation of an ancestor of its token, or lands twice. | Read: the order has the whole lineage, and a stack stands only while its wait is ready. |
| A writer poses as a mirror. | Read: the log requires an administrator. |
| A repository's administrator removes a shared hook, or a forwarded entry wakes no sender. | Read: the route refuses it, and the flag is derived again from the entry's bytes. |
| A shared hook's events are reordered across a deletion. | Read: each later cursor waits for its earlier self. |

## Left as it is

These were read, and not run.

- A mirror of a plain URL cannot tell that its credentials hide refs.
- A replaced mirror deletes its cache as it exits. A successor with the same URL and `--work-dir` then downloads again, and forgets which LFS objects the source lacked.
