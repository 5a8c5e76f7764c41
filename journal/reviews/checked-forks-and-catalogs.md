# Trying to break undeletes, the LFS catalog, claims on names and skipped positions

2027-01-08. An independent check, by a model that wrote none of this code. It read each change, and ran its suspicions on two real servers.

## What broke

- [Pushes were refused after a skip](../bugs/fixed/skip-counts-as-a-backlog.md).
- [An import could stay below its old log's positions](../bugs/fixed/import-stays-below-old-positions.md), or fail.
- [An undelete that mended the case of a name dropped its history](../bugs/fixed/undelete-into-a-begun-log.md).
- [A repair forgot the LFS objects that were lost with their table](../bugs/fixed/repair-forgets-objects-of-a-lost-table.md).

## What held

| tried | result |
|---|---|
| Seeded runs of uploads, commits, forks, deletions, undeletes, collections and sweeps with a 3 s window: about 1,500 steps. Two began on 5935a5c and were upgraded. | Against a model, no object was lost or leaked, and no position had wrong refs. |
| A first push by Git LFS with 1,300 pending objects, and a clone. With 100: a fork, export, import and undelete. | All were whole. |
| With one object missing for good: a move, a revert, a landing, a merge from a fork, and pushes that send old pointers again. | None was refused. |
| An upload to the name of a deleted repository. | A reader gets that object, and none of the deleted one's. |
| A server of 5935a5c beside a new one, with parents and forks in both formats, purged and swept by both. | The old one answers 503 for what has moved on, and takes nothing. |
| A purged fork put back by hand, undeleted twice and forked; then its ancestors purged. In both formats. | Each had its 71 objects, and not the parent's later one. |
| Ten races of four spellings; twelve kills of a server amid creations. | Each left one repository, or a name that could be taken. |
| A dead webhook through purges, reuse of the name, an undelete, a skip, an upgrade and a restart. | Each hook got just its own events. |

The sweep's change for copies of holds was only read. No undelete was killed midway, and no census was larger than a page.

## Noted, and left

- Of a pair from 5935a5c such as `Old/Pair` and `old/pair`, one that is deleted can be undeleted only under another name.
- Skips that race add up. So a writer to an empty repository could take its positions past 2⁵³, where JSON's numbers are inexact. That was reasoned, not run.
- An export fetches LFS objects one at a time: 100 took 6 s with reads of 10 ms.
