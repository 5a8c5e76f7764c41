# The first independent checks of the round on bugs

2027-01-10. Seven checks ran real programs, on a machine that was overloaded throughout. **None lost an acknowledged push or saw a stale ref.** Each find repeated, and passed with its trigger left out. Each has an entry under its script's name, or the entry names the script.

## Three checks of 81d06a91

| part | finds | runs |
|---|---|---|
| The core, with a record held against the promises | 3: a server that cannot write stops queues; a cancelled change gets another dropped; a wrong clock stops webhooks | Sixteen loads, with kills, pauses, one-way partitions, skew, folders and up to 18 servers. Two broke only known bugs' rules. Two failed by the check's own faults, and one exited with 1 for honest refusals. Its three new checkers were not tried on tampered records. |
| Clients and connectors | 7, among them a forced mirror that undid a cut-over, a racing patch's stale copy, and a cut-over without an LFS object | Four runs with faults: two left LFS unchecked, and one gave no verdict. About 220 sequences against stock Git showed no corruption. In two, Kedge showed fewer shallow commits, and that was not traced. |
| The operator's tools | 6, among them a purged LFS object that a fork brought back, and branches that expired early after a move | 23 runs of random commands: 12 clean, 2 with a find, 1 with a known bug, and the rest with faults of the check. |

## Four checks of the fixes

| fixes | finds | of which the fix had caused |
|---|--:|---|
| Suspensions, revocation, LFS, sparse clones, outages | 6 | 4: a false "Revoked" after `--stopped`; a moved owner suspended; a cut-over under a reused name; a slow remedy for old sparse clones |
| Landings, reverts, mirrors, restores | 7 | 2: a dry run of a dropped change; a withheld commit's 503 |
| Upkeep | 3 | 2: a slimmed file that could not be purged; a merge that was always discarded |
| The look for records, the audit trail, LFS purges | 4 | 3: a second move that carried no suspension; a longer audit period that failed the backup; many branches refused for LFS rules |

The fixes of those finds have had no check of their own, but for `--stopped` and the moved owner.

They read most of the tests that the fixes had changed. The counts of reads and writes that the look for records adds follow from it. These are looser:

- The test of a sparse folder's cost subtracts the blocks that are read for trees, which follows from its fix.
- `Server.Wipe` renames the cache before it removes it, so those tests no longer meet half a cache.
- The fence's tests wait for its file, so a crash before that is written is not tested.
- The test of globs passes over every match that is omitted, and that of an unheard hook's deletion now runs only with the long tests.

## Scripts and CI

Of 273 scripts of bugs that were fixed earlier, 271 held at 4a5d0dea. `v0-deepen-whole` shows, as it does on 81d06a91. `purge-never-ends-after-an-old-undelete` failed before it had staged anything.

The first rehearsal of CI, at eb203587, failed. A test had been put back twice, so its package did not build. Three tests asserted what fixes had changed, and one raced on its own counter. The second, at a256941c, failed for four tests that set a fault while a look could read it, and for two faults of the simulation's own:

- Six seeds, such as 795, wanted a hold for a record that was never dropped. The simulation had chosen the first that was written, whose swap lost. It now drops the first that the log links.
- In seed 524561 a push took 22 s. Its base expired and was collected meanwhile, and a restore brought it back just before the refusal arrived. The referee looked only at both ends. It now excuses a base that has expired at some index in between.

The third, at a83c573c, failed two tests of upkeep, both for the note of how far the trail has been swept. A sweep read it for nothing, and no longer does. The other test counted it among a deleted repository's keys. An independent check approved both changes to the simulation.

The fourth, at 69682fac, failed two tests that had passed before, each by chance. Only those tests were changed afterwards, and nobody else has checked that:

- `TestPrimaryThatIsSlowToReadOldPacksStillFolds` asked for the primary at the very instant at which a quiet log gives it up. It failed 3 of 72 runs, and none of 168 once it asked a millisecond sooner.
- `TestDoor` saw a secret in an answer from the position before that secret was written. It looked for seven digits of a random id anywhere, so they probably turned up within another id. That did not recur in 1,920 runs. It now wants those where an id begins, or sixteen anywhere.

## Leads that nobody has run

- A landing from a fork that began to wait at level 9 does not follow its branch at level 10. A fork that becomes unreadable holds up its candidate.
- A format 9 `kedge mirror` cannot copy a queue's setting to a new server.
- `repo purge` fails on a damaged graph that `gc` gets round (4 of 4 tries). A depth-1 fetch took 6 s after slimming, once its base had left the tree.
- A firewall's REJECT would be taken for a dead server. A sealed LFS header may exceed a proxy's 8 KiB.
- A keyed landing from a fork that is already suspended may always be called unknown.
- A gateway's page for an LFS download makes an export call a sound object missing. `kedge log --since 0` skips expired events in silence.
- A mirror keeps no dropped value of a ref named like `refs/kedge/imported`. `push.pushOption` fails `mirror --push` to a host with no options.
- `take-back` exited with 0, and the repository was then held (once). A server with old keys may drop waiting landings.
- A delayed look, a purge and an unrelated hold together could write a deleted record back. Google's class `ARCHIVE` is readable, but refused.
- Not run at all: `--token-keys`, the Git libraries, LFS in a queue, jumps of the store's clock, and a rollback under load.
