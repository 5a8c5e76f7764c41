# An independent check of the fixes to the API, protections, revocation and webhooks

2027-01-05.

**Found and fixed:**

- Three ways round the rule on namesakes, and a needless refusal of `refs/remotes/origin/main`: [the entry](../bugs/fixed/shadowed-branch.md).
- Two ways in which a deleted repository's hook lost events and said nothing: [the entry](../bugs/fixed/webhook-name-reuse.md).
- A revocation of a garbled id was confirmed: [the entry](../bugs/fixed/revocation-that-did-nothing.md).

**Fixed later:** [a namesake from before a protection](../bugs/fixed/earlier-namesake.md).

**Held:**

- `refs?at=` against a model of 400,000 names and 1.5 million updates, with prefixes, searches and cursors.
- LFS uploads after a fork, a restore, an undelete and a reuse of the name took two entries each, and the fork saw none. A name's key under `forked/` is never deleted.
- An undeleted hook waits for its earlier selves, and a deleted one gets nothing of its successor. Both now have tests.
- With the patrol off and a third of the wakings dropped, the fault check's quiet hooks reported three lost events in 25 s of load.
- `TestMainThatANarrowTokenMadeIsTheDefault` fails without its fix.
- By reading only: exact bodies on each route, and the copies of revocations. The new verdict changes no released log, since format 3 is the only one that is read.

**Changed tests:** `TestRevocationReachesEveryServerAndAllDescendants` is stricter: it wants 403, and still that the tokens work. The two floods
of revocations still log each one before their 403, which nothing asserted; `TestRevocationByIDSaysWhenItMayDoNothing` now does. The floods' DELETEs
lost only a body that was never read. The webhooks' fake peer now keeps a handler for each call, and is as strict.
