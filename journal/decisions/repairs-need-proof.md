# A repair, a rescue and `verify` say "done" only with proof

Topic: upkeep.

Three commands that exist to find the store's faults each vouched for something that they could not know.

| command | what it took for proof | why that was none |
|---|---|---|
| `repair` | It had pinned a deleted fork's files again, and read them. | A sweep's deletion can be on its way, and [nothing calls it back](../bugs/fixed/deletion-outlasts-a-repair.md). |
| `verify` | Format 4's count of LFS uploads equalled the keys. | [A key that was never counted](../bugs/fixed/uncounted-lfs-key-hides-a-loss.md) can make up for a lost one. |
| the rescue | A ref table was in the repository's folder. | A table is stored before its entry, which [may be refused](../bugs/fixed/rescue-adopts-a-refused-restore.md). |

## The pin

The first fix made each sweep look for late pins before each page of deletions. That narrowed the race, cost a listing a page, and could not end it.
A new kind of entry could give a deleted repository copies of its files, but an undelete already does that.

So `repair` pins for a deleted fork only what the owner's log still uses, by the handshake that every fork uses. For the rest it puts the files back, fails, and says to undelete.
Failing for every lost pin would have been simpler still. But agents' forks are deleted all day, and one lost pin would then fail the parent's repair until each had been undeleted or had expired.

**Deleted:** `LateClaims`, the sweep's `heedRepairs`, and the repair's second pass.
**Cost:** after an undelete under another name, the deletion itself is reported until its window ends. That is true, since it can still be undeleted. `verify` checks pins last, so that this hides nothing.

## The count

Two patches had added conditions under which the count was trusted: a note for each key, a stamp for each note, and a short list of unfinished uploads. It is now never trusted.
Only a log with no upload at all proves that none is lost. The waiver is the one that existed: `external_lfs` and a collection. Four tests whose repositories have a pointer that was never uploaded now give it.

**Deleted:** those three conditions.

## The tables

A kind of key for a restore's tables would not have helped with the tables that are already stored. But only the log gives a ref a version, so a table whose refs have none is a restore's, in every format.
If that restore was accepted, a checkpoint has its refs too. An undelete can also store tables and then be refused, and those have versions. So wherever the retained events name a ref, or reach back to the first push, they overrule the tables.
