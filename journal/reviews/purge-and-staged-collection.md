# Purge, and collection in stages, were checked for lost data and leaks

2027-01-08. An independent check followed the manual's page on [purging](../decisions/purge.md), read that code, staged packs and the sweep's slots, and tried to lose data or keep a secret.

## Found and fixed

- A purge reported success while an erased fork's own packs had the secret: if that fork had forks, or if an interrupted `--forget-deleted` had erased it.
  It swept only the original's ancestors. It now sweeps every name that it meets, and checkpoints those first, since an erased fork keeps its parent's files until then.
- A purge of a renamed repository reported success while the old name kept the secret for other forks. It now looks whether the files that had it are gone. A second run no longer knows those files, and does not repeat the warning.
- A writer could fork a public repository with bans of their own into a deleted repository's name. Once undeleted, that lost the retained history which reached them, and refused those objects. Such a fork now needs `admin`.
- The API refused a purge of over about 1,500 ids, though it names 4,096 as its limit.

## Found and left, as limits in the manual

- A repository that was undeleted under another name is on no list of the original's, so a purge can miss it and its forks, and not say so.
- A copy of the bucket keeps, for `--keep`, the files of forks that were erased before the purge. This one is reasoned.
- A writer's fork still leaves bans for good on a name that has nothing to undelete.

## What held

- 1,500 random histories of four names, with deltas on the secret, large blobs, staged packs from 1 byte up, forks, deletions and undeletes. Collections and purges were killed, or purges paused around other work.
  No ref was lost, and every prefix of the packs stayed closed. In 17 a purge was not complete. The eight that were read of the first 16 had an undelete of the original under another name, which the later 1,200 left out. The other led to the checkpoint above.
- The simulation's schedules from seed 72,000, and from 74,000 with staged packs of 2,000 bytes. `TestSchedulesWithPurges` takes only a `-first` under 65,536: beyond that no seed purges, and it fails for that reason.
- On three servers, no route that was tried gave the secret out, a landing from an unpurged fork was refused, and the bytes left the bucket and its copy. A token without `admin`, or with ref prefixes, could not purge, and a narrow one was told only a count of other forks.
- With a server of 21e623dc, even a paused one, the level could not be raised. When it was raised by hand, that server answered 503 for purged repositories, and harmed none.
- `?lfs` gave no object of another repository, and usage no row outside its token. Blame, lines and globs were read for their bounds, and tried with one hostile input each.
