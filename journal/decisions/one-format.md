# Only formats 8 and 9 are written, and an older bucket is raised by the first server

Topic: the log.

## The problem

Four formats could be written, and a bucket chose one by its level. Each feature since format 5 therefore had a second form for lower levels: a purge that erased
its neighbours, an undelete that dropped its history, a mirror that remembered nothing. There were 57 comparisons of formats, half of them outside `wal`.

The tests hid the cost. A nil level meant 5, so 431 of upkeep's 458 set-ups ran at a level that no new bucket had. `wal`'s own stories used entries with no format at all, which were judged as format 5.

## The options

| option | for | against |
|---|---|---|
| Keep writing every format. | Any old cluster can roll. | Every new rule needs up to five forms. |
| A migration command in a tagged build, as Pebble has. | The old rules could be deleted. | It rewrites 3 million idle repositories, and the newest program would not open an old bucket. |
| **Read all, and write 8 and 9.** | Idle repositories stay as they are, and the last release still rolls. | The old rules of `Apply` stay, and clusters below level 8 must stop for the upgrade. |

## The design

- **`legacy` has one table** of what each of formats 4 to 7 did otherwise. Its row of zeros is today's rules, so a new format adds nothing there. `Apply`, the fork's guard and the copier ask for a named rule, and
  `TestOnlyLegacyTellsOldFormatsApart` refuses a comparison. The decoders of format 4 stay in `wal/format4*.go`: they build `wal`'s types and `wal` calls them, so moving them would make a cycle.
- **A bucket below level 8 is raised to the newest** by a starting server, or by a command before it writes. Stopping at 8 would keep no way back, and would leave the new rules off.
- **The raise needs a sign that each older server has stopped.** A killed server leaves its entry in the bucket, and no peer is left to remove it. So each is asked at its address. A refused connection
  or an answer from this build shows that it is gone. Any other answer, or silence, refuses the start. For a machine that no longer exists, the operator says `--stopped NAME`.
  A loopback address proves nothing when it is asked from another machine. An old server that is missed in this way answers 503 for each log that has moved on.
- **The last release is the judge of level 8.** The tests build it from the history. One runs every route and command at level 8, and has that build read each log, before and after a checkpoint.
  A list of format 8's fields was not chosen: it would be a second copy of the decoder, and would miss values and keys outside the log.

## Wrong guesses

- **That the newest format in tests would show faults of the product.** It showed none. Eleven tests failed: they held an old rule, counted the bucket's keys, or relied on entries with no format.
- **That nothing need ever write an old format's number.** The copier adds an entry to each log that it copies. When that moved the copy's index to format 8, the next pass expected fingerprints
  that the source's servers had never kept, and held the log. A copy now keeps its source's format.
- **That the byte in each file's header could follow.** The copier compares some of those files by their bytes. They have not changed since format 5, and go on saying so. Only the index and each entry name a later format.

## What it deleted

- The branches for lower levels in purges, bans, forks, undeletes, waits, deletions, aliases, LFS stops and the listing of old forks.
- The mirror's way of working with no recorded source, its guess at a source with no id, and its search of a source's events for bans.
- `slowCall`, and the folder store's wait for a lock that an older build might hold.

A mirror still accepts a source with no `name` or `merges` route, because that is the only way out of formats 1 and 2.
