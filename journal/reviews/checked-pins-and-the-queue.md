# Pins, and upkeep's queue, were checked for lost data

2027-01-08. An independent check read [pins](../decisions/pins.md), forks' options and lifetimes, the queue, parallel marking and the shared sweep, and tried to lose a fork's data.

## Found

- [A slow sweep took files that had come back to their owner.](../bugs/fixed/files-come-back-behind-a-sweep.md) That lost a fork's pack.
- [A withdrawn membership was used again,](../bugs/fixed/withdrawn-membership-used-again.md) so a late deletion lost a fork's table.
- [One deleted fork kept all the garbage of its parent's generation.](../bugs/fixed/deleted-fork-keeps-a-generation.md)
- A membership that lands after its pin is deleted stays for good. It is an empty key, and is left.
- If a fork is put back by hand just as its membership is marked, `verify` says that it has lost its pin, though its files are kept. Its next push or collection ends that.

## What held

- **Random stories,** about 800 of them, with three servers, four names and six clients. They mixed pushes that revive garbage, LFS, forks with options, forks into used names, undeletes, collections, two primaries at once, fast logs and sweeps.
  Calls on pins were held for up to 400 s, lost, or landed late, and in some half of the writes of records failed. Cold servers verified throughout, and no data was left once all was purged.
  They found none of those bugs. At first no read failed in them, so they and the reading both missed that a sweep went on with a half-made plan, which the simulation found.
  With failing reads, one story in 60 showed that, and none in 160 after its fix. They do not replay from a seed, and so are no part of the tests.
- **A bucket made by 5935a5c,** with eleven repositories: idle, collected and deleted forks, forks of forks, one in its purged ancestor's name, and an undeleted parent.
  After the upgrade they were forked, undeleted and pushed to, and their ancestors purged. Each was whole, none saw another's LFS objects, and the last purge left no data, pin or membership.
- **Only read:** marking on several goroutines, since the stories' packs are too small to be divided; a slow clone beside a release; the hand-over of a sweep's visits to peers.

## Steps of the protocol, removed one at a time

| removed | the test that fails |
|---|---|
| closing a pin, or reopening it | `TestForkIsPutBackAtEveryWriteOfTheCollectionThatNarrowsItsPin` |
| closing an unborn member's generation | `TestForkerPausedAtEveryStepWhileItsParentIsDestroyed` |
| the mark of a membership, or asking again after it | new: `TestForkIsPutBackAtEveryWriteOfDeletingItsMembership` |
| looking for a carried record, or having the fork's entry need it | new: `TestForkThroughEachKindOfPinHasARecordThatOnlyItsParentsIndexHad` |
| sparing a pinned generation | new: `TestPinOnAGenerationKeepsFilesThatItDoesNotList` |
| the highest of the members' bounds on LFS objects | new: `TestSharedPinKeepsTheLFSObjectsOfItsLatestFork` |
| keeping the tables of an earlier fork of the name | new: `TestSuccessorOfAForkOutlivesThatForksParent` |
| distrusting an unchecked pin; checking that a pinned generation is still open | none of the ten that seemed likeliest. The others were not run. |

## The tests that changed

| what | verdict |
|---|---|
| `TestForkSharesNoRecordThatOnlyARestoredIndexHas` | **Weaker.** Its carried record comes after the fork's snapshot, so it passes with the check removed. The new test above restores that. |
| The rollback during a fork undid up to four writes, where it undid five. | **Weaker.** It undoes five again, and passes. |
| The test of a killed attempt's hold was removed. | **Weaker.** Restored as `TestForkAfterAKilledAttemptIsSoundWhenItsParentIsPutBack`. |
| Two rollback tests no longer put the bucket back at the write of the fork's record. | As strict. That write now lies beside the last swap, so the rollback would be one after the fork. |
| Many stories fold or collect the parent before they fork it. | As strict. A fork used to do that itself. |
| A fork whose pin is gone, and whose parent's log is damaged, now copies where it was refused. | Stricter: the parent's files are then deleted, and the fork is verified. |
| The test of holds between pages became one of members; `TestForksCannotKeepARepositoryFromBeingUndeleted` expects one more fork to succeed. | As strict. |
| Two tests of a fork's wait for checkpoints, and three of the hurry, were removed. | As strict. The mechanisms are gone, and tests of fast logs and of `TestForkLogsNothingInItsParent` ask more. |
| Four expected failures became ordinary tests. | Stricter. |
| Lanes became pools; the sweep's outage test names its old rate of 50; the undelete's trap holds writes back while it looks. | As strict. |
| `TestFoldsResumeAfterAnOlderIndexIsPutBack`, which is new, allows two rounds of backlog after three, where it allowed one after two. | Accepted. It still fails if folds do not resume. |
