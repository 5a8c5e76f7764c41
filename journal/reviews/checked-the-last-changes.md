# Checkouts, deputies and the budget for fetches were checked

2027-01-08. An independent check tried to break 3ce2c2a8, 725c1b16, dbd64e4b and 2da71360, and read b3d8978f and 7f11f783. It got no loss and no wrong answer.

## Found, and left

**A merge that fetches too much is not tried again.** It copies, and its pack is recorded as searched and reversed. That rule assumes that a second search would fare no better, but the cause can now be a passing shortage of cache.
The pack stays larger until a later merge or collection takes it in. This was forced, and not seen under load. Recording it as a copy would make a quiet repository retry without end.

## What held

- **Blobs wanted by id.** 47 random sets of 512 or more gave exactly what was asked, once each: with repeated wants, filters, a large blob, 41 flipped bits in the snapshot pack, and a truncated one.
  Git's partial clones of 1,504 files were right, from forks too. A purged blob among the wants was refused. Tags were only read.
- **Ten real servers,** at d9c3cb73. Forks, `gc`, purges, sweeps and routine collection worked, and a quiet repository's work ended. The deputy was killed during a `gc`, after a run of pushes, and during a purge, after which all ten refused the blob. Each `kedge verify` passed.
- **A budget whose fetches had always run out.** 27 tests of folds, primaries and quiet logs passed, with 84 searches begun again as copies and none failed.
  Running out skips only the rebuilding of later packs' deltas. Their bases are still looked for, and each new pack is still checked.

## Two replaced tests

Both are as strict about safety, and less so about time, as [the earlier check](checked-relays-and-handovers.md) says.

- `TestNextPushToAQuietLogWritesAMissingRecordAgain` allows two pushes in one case that had one. It adds a cold read after each.
- `TestStalledFeedFindsAStoppedCommitterWithoutAPush` has stand-ins for peers, and does not cover a server without a steady feed.
