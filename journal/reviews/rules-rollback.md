# What an independent check found in the fence, the promotion and the one format

2027-01-09. It tried the [fence](../decisions/fence.md), [promotion](../decisions/promote.md), [proof of a copy](../decisions/proof-of-a-copy.md), [repairs](../decisions/repairs-need-proof.md) and [the one format](../decisions/one-format.md) on the real programs.

## What failed

- [A killed copier's late swap](../bugs/fixed/late-copy-is-taken-for-a-rollback.md) held a repository, or stopped the cluster, on a sound store.
- [A copy of a copy](../bugs/fixed/copy-of-a-copy-loses-an-index.md) called an index lost that it had never had.
- [A setting changed during a stop](../bugs/fixed/stopped-cluster-reuses-a-position.md) took a position of the lost log.
- [The list of forks](../bugs/fixed/lost-fork-is-not-listed.md) left out one whose index was lost.
- [An unpinned deletion](../bugs/fixed/unpinned-deletion-hides-damage.md) ended the checks of its successor. That it is reported until its window ends is right, since it can still be undeleted.

## What held

| what was tried | what was seen |
|---|---|
| Three servers and a copier, killed and paused, with old or wiped cache folders, under nine kinds of the store's faults. Clients committed, forked, skipped, deleted, undeleted, collected, purged and revoked. Two runs swapped servers between f9f247db and this build, and one used a folder. | No hold or stop in four runs of 60 to 200 s. All 15,862 acknowledged commits to the busy repository were in the bucket and in its promoted copy, and `verify` passed. |
| Reading commands, a copy and a new server, beside loaded servers of formats 4 and 7. | No hold. The level stayed while an old server ran or was paused, and rose once they were killed. Format 7's own copy was refused until it was promoted. |
| A whole bucket put back under four servers, of which one was paused. Once, another was of f9f247db. | Each stopped. After `resume`, each refused a token that had been revoked since the backup. The old one needed a restart. |
| Each key of a small copy deleted, and each damaged, in turn. | The pass mended it or failed. The one exception was the empty mark of the revocations' beginning. |
| A purge beside a fork that was held, or had lost its index. | Status 3, with the fork's name. |

## Left as it is

A running `bucket copy --follow` says that the address leads to another store once the cluster has stopped, and goes on failing after `resume`. The manual says to start it again.
Formats 5 and 6 were not run, beyond the stored buckets of `lab/e2e`.
