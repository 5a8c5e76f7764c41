# An independent check of the later fixes to upkeep

2027-01-05. It had written none of them: marks of files, marks by a peer, the passes of `gc`, its queue, and the changes to undelete, repair, import and notes of LFS objects.

- **Found, and fixed:** [a `gc` failed with its primary's writes](../bugs/fixed/gc-fails-with-its-primary.md); [a rival's pack](../bugs/fixed/gc-outrun-by-a-push.md) and [an earlier repository's garbage](../bugs/fixed/gc-silent-about-deleted.md) went unsaid;
  [a repair skipped what forks hold](../bugs/fixed/repair-skips-what-forks-hold.md); [an import dropped a ref](../bugs/fixed/import-drops-its-own-ref.md). Nobody else has read these fixes.
- **Staged, and held:** a fork, an undelete, or a push of the garbage during a sweep's wait loses nothing (`TestSweepThatHasWaitedDeletesNothingThatCameIntoUse`).
  Under 20 pushes a second, a fifth of them forced, each of 24 requested collections took one pass and had no `held_back`. No clone was running.
- **Only read, and nothing found:** a peer writes and deletes only keys of the exact form of a mark, and a mark can only spare. `--break-clones` ignores all of them, and passes are bounded.
  Where long clones always overlap, only `--break-clones` gives status 0. A request shares only a run that begins after it. A note is swept and held with its object.
- **Suspected, and not shown:** a try to write a list of files that lands late can replace a newer list, for up to a minute. To harm a clone, its disk must be damaged too.

**Changed tests:**

| change | verdict |
|---|---|
| The drill `swept-blocks` | As strict. It still needs `outlasted-sweep`, its readers must still end whole, and status 3 now fails it. It no longer shows what a plain `gc` does under readers, which unit tests do. |
| `pauseAt` skips the wait | As strict. Only what runs during the pause skips it, so the paused call still meets a finished sweep. |
| `TestSweepAllIsResumableAndLeavesCleanRepositoriesAlone` skips it | Accepted, with the same demands. It no longer shows a sweep that is interrupted during the wait. That leaves up to 64 repositories' replaced files, unserved, to the next sweep, as `TestNextSweepFinishesARepositoryThatWasWaitingForMarks` now shows. |
| `TestHeldBlobOfAnySizeOutlastsDamageAfterASweep`, moved from `pack` | Accepted. In `pack` it was expected to fail, and no sweep was there to spare the file. It now must pass, with a real collection and a damaged disk. It tries one later form, a delta. |
| `TestCloneEndsWholeIfItsIndexIsDamagedAndSwept` | Stricter: it must pass. It now calls `KeepObjects`, as a real clone does. |
| `TestObjectsAreFoundAgainIfTheirIndexIsDamagedAndSwept` | As strict. It marks nothing, so its pack is still swept. |
| `gc` in `world_test.go` | The same steps as the function that it replaces. |

This check changed `TestCollectionSaysThatAnUndeleteWouldBringGarbageBack`. It demanded silence while an earlier deletion could still bring garbage back.
It now demands `held_back` then, and silence once that window has ended.
