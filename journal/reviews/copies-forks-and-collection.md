# The bucket's copy, stray keys and collection in windows

2027-01-08. An independent check of `kedge bucket copy`, and of the changes to forks and collection since c5a98613. **It found no loss of data.**

## Fixed

- **Reading a copy could end the backup for good.** Any swap claims a copy. A command's private server did upkeep that nobody had asked for, 10 s after it found
  derived files missing, or much unfolded. A busy repository's copy can look like that, and `kedge export` of it takes longer. A command now does upkeep only for its own pushes.
- **A copy could lack the marker of a waiting landing,** if the first wait began after the pass had listed the markers. Servers on the copy would not have looked for that landing.
- **A copy gave each repository a marker for its owner's webhooks,** which need none. No server deletes those, and each costs a read of the log whenever the members change.

## What held

- 274 random lives of four names, with commits, LFS, forks, deletions, undeletes and collections. Passes and prunings ran beside them, with no retention, and one index was often kept from being copied.
  Each life moved to its copy halfway. Twenty times in each, the copy was verified, and either equalled the source or outlasted a collection of every name.
- On real servers that started on a copy, a waiting landing landed, by a check from before the copy and one from after it. An owner's webhook got the events of old and new repositories, and an idempotency key was remembered.
- The test of `prune`, the short tests of `maintain`, and 20 random histories whose packs were staged side by side passed with a window of one pack, a goroutine for each object, and rows read three at a time.
- `SweepStrays`, forks that their receiver commits, hastened rounds, `Queue.Aside` and a fast fold's order were only read, and showed no fault.

## Left as it is

On a copy, `kedge repo gc` of a name that no repository has had succeeds and begins a log, where another bucket answers 404. Refusing it was tried and undone:
a parent that the copy lacks can still have its forks' files there, and this collects them.
