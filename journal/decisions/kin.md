# A repository's identity is its lineage

Topic: upkeep.

2027-01-09. This stands.

## The problem

Purges and lists of forks followed names, which are deleted, used again and changed. Independent checks showed a purge that erased a stranger's fork, and one that exited 0 beside a fork with the secret.

## What we chose, and what we did not

Only the first option of each row was built. The others are reasoned.

| question | chosen | not chosen |
|---|---|---|
| What is an identity? | The selves in a lineage, each a name and the position at which it began. An undelete keeps the earliest, and the latest of each name. | A random id. No stored fork has its parent's. Keeping every self, which grows without end. |
| How is a line known to have lost selves? | A repository's version is the sum of the positions at which its ancestors were forked or deleted. So what is missing shows, and a self that we drop adds its position to another. | A flag, which old data lacks, and level 6 cannot store. |
| What then decides? | The two must have had a name in the right order, be forked from the same parent at the same position, and store a commit in common. | The name alone, as before. |
| How are kin found? | Empty keys under each name, with one reading of every log for what older builds left out. | Reading every log in each purge: about an hour for 3 million. |
| What keeps the clean history under a purged value? | All that reaches no ban is kept while that value is retained. | Logging its clean parents. That needs format 7, misses the clean files of later commits, and has no bound. |
| Whose is a ban? | The name's if an administrator purged it, and the repository's if a fork inherited it. | Always the name's, which lets a writer block objects. |

## What went wrong

`TestRandomHistoriesWithPurges` has a model that knows no lineage, pin or list. It found these in the first version:

- A purge with `--forget-deleted` erases its own root. The second run then took the free name for every repository that had had it. So a tombstone keeps its last lineage.
- One deletion can be undone twice. Each result listed the other's forks, if a stale key led there.
- A rename brought its bans to the deleted strangers of the new name, and a stranger that was undeleted elsewhere took its old name's.

With 24 seeds it also failed for each of seven sets of planted bugs, among them kin by name, no clean history, dropped selves, bans that stay on a name, and erasing earlier deletions.

Histories on the programs of formats 4 to 6 then showed that a first commit tells nothing within a family, where all share it. The position of the fork does.

`TestRandomHistoriesOfRealServersWithPurges` has a second model, for real processes: kills, pauses, faults of the store, a move to a copy, and each way in. With `-purge.older` its histories begin on earlier programs, which CI does not have. `-kin.planted` runs the first model against six planted bugs.

## Where an older build has left doubt

The first version also let commits decide who was *not* kin, and a rewrite then [hid a fork](../bugs/fixed/purge-misses-forks-after-a-rewrite.md). Now a purge changes a repository only on evidence, and passes one over only if the lines rule it out. All between is searched, and reported if it has an object.

| the gap is in | where its kin may be | what a purge reads |
|---|---|---|
| the purged line | under any name | every log |
| another line, which may have been the purged one | among the gapped lines | those that the one reading of every log has noted, and their forks. Only for a repository that has been deleted. |

A suspect outside the token is counted only if it has an object. That tells an administrator that some renamed repository, or fork of a deleted one, stores an id that they already know. Counting every suspect would tell nothing, but one old rename anywhere would then fail each such purge for good.

## What is left

- Two repositories that an older build undeleted twice are taken for one, if they had one name in turn, and the same origin, and have a commit in common.
- [A name that an older build has forgotten](../bugs/fixed/fork-of-a-forgotten-name-unlisted.md). No exact list of its forks exists, and a guess once stood for one. The list is now refused unless its caller accepts a partial one, whose guesses are marked.
