# The log names LFS objects, in tables that no replica loads

Topic: around Git.

2027-01-08. This replaces the lookups of [the first design](lfs-objects.md), [its stamps](lfs-forks-and-repair.md) and [its two entries](ordered-uploads.md).

## The problem

The log did not name LFS objects; a listing of the bucket did. Each fault of that got a mechanism: two entries and a list of unfinished uploads, a count, a tally
that needed Berlekamp and Massey's algorithm, a note beside each object, and `forked/` keys with entries that only used up positions.
[`verify` could still be wrong](../bugs/fixed/verify-after-lfs-upload-again.md) both ways. An upload had to create its repository, and so [revived deleted names](../bugs/fixed/lfs-push-outlives-repository.md).
And [checking a push's pointers](../bugs/fixed/lfs-after-set-url.md) would have cost a listing for each pointer and ancestor.

## Options

Only the last was built this time.

| option | verdict |
|---|---|
| Every name in the state | Tried earlier: 9 MB in each checkpoint after a million uploads. |
| Hidden refs, in the ref tables | Every replica loads those, and cannot start without them. A lost table would stop Git. |
| Tables that checkpoints write, as for refs | A merge reads the older tables, so a lost one would stop checkpoints, and then pushes. Rebasing and deleted repositories would each need a second copy of their code. |
| **Tables that an entry links** | Chosen. The catalog is a small value in the facts, so checkpoints, forks and deletions copy it with no code of their own. |

[The design document](../../internal/log/FORMAT.md) has the result. These choices are not plain from it:

- **New keys have another spelling,** `OID-STAMP` for `OID.STAMP`. A fork from format 4 finds objects by listing, and so can never see a new one, even after its parent's
  index is put back. That is what let the `forked/` keys go. An old server's sweep does not take such keys for Kedge's.
- **The sweep goes by folder, as before.** Going by the tables would also collect failed uploads, but would make deletion depend on files that can be lost or put back.
- **A download still lists its one key.** That gives the size and the damage marker, and lets a push send an object that is named and lost.
- **Pending objects go to whoever begins the repository.** Giving them only to their uploader would keep a stray batch out of a successor. But a push that was checked
  against them could then land just after another's creation had dropped them. [Format 7 hides them instead](../bugs/fixed/upload-to-a-free-name.md).
- **An API commit creates the repository that objects are waiting for.** The first version answered 404, which broke a client that uploads and then commits.
- **A rebuilt table may have too much.** With no copy, `repair` names every key that is early enough. That includes failed uploads, and for a fork, its parent's that were under way.
- **Format 4's tally is not read.** An object that loses both its key and its note before the first collection names it is known only by [the count of uploads](../bugs/fixed/verify-misses-format-4-lfs.md). The tally could name 32 of those.

## Measured

`git push` of 500 new files of 4 KB with git-lfs, and then `git lfs fetch` of them, through one server of `kedge dev` (writes take 30 ms, reads 10), on three cores of a
busy machine. Each cell is the range of three runs. The first two rows ran in turn, and the third afterwards. No catalog of over 12,000 uploads was tried.

| | push, s | its storage requests | fetch, s | its storage requests |
|---|--:|--:|--:|--:|
| 5935a5c | 28.9–29.3 | 6,794–7,126 | 4.6–4.7 | 2,241–2,253 |
| the catalog | 14.3–14.5 | 3,844–4,009 | 6.0–6.4 | 3,253–3,282 |
| with the parts of tables kept among the recent files | 13.0–13.5 | 2,929–2,959 | 4.7–5.1 | 2,222–2,248 |

The guess that two more small reads would not show in a download was wrong.
