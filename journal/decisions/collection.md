# Collection that never takes what someone still needs

Topic: upkeep.

## The problem

A push may name an object that the collector has just found unreachable: by a bare ref update, as a parent, in a
tree, or as a delta's base. The collector and the push may be on different servers, and either may pause anywhere,
for any time. Kedge holds the only copy.

## The steps

1. **Survey.** Mark, in a run of packs, what the retained refs reach. This is only an estimate.
2. **Stage** the survivors ahead of the run, and give copies a moment to download them.
3. **Condemn** the run. This closes the generation, so every later push was checked knowing of it.
4. **Rescue**, from any state after that, whatever the retained refs and *any* object of a later pack need and the
   earlier packs lack, and **drop** the run in the same entry. Any server that finds a run condemned does this.
5. **Sweep** the keys of closed generations that one confirmed state does not name.

Safety rests on 3, 4 and 5. Staging only spares pushes from copying.

## Choices

These were settled by argument; only the option chosen was built.

**A push copies what it needs from a condemned pack, rather than declaring it.** With declarations the drop applies
only if none is still unrescued. At 250 pushes a second a new one can arrive during every rescue, so the collector
may never win, and the log's state grows by lists of ids. With copies, the set to rescue is fixed at the condemning
entry. The price is a larger push, and staging makes it rare.

**History is undone from the present, rather than replayed from old checkpoints.** Keeping a day of checkpoints
would keep a day of superseded packs and records: several times the pushed bytes, and millions of keys. An event
holds old values, so the roots are the present refs and the old values since the horizon, all in the present packs.

**Entries date the log.** The first plan stamped each history segment with the index's time at its checkpoint. But a
quiet repository is checkpointed every 64 entries, and the first push after a lull overwrites the only record of when
the last one landed, so one `gc` could not have freed a branch deleted a month before. Now each entry carries the last
time that its proposer saw the bucket put on the index. The state keeps these, thinned to a sixteenth of their age.
The cost is at most one unconditional index read a second for each copy.

**A merge looks at no other pack.** The first merge lowered a delta's depth if an earlier pack had a shallower base.
If that form was condemned and the rescue had been worked out already, the drop would have left the delta with no
base that a reader may follow. We found this by reading, before it ran. Staged packs do lean on earlier packs in new
ways, so staging is given up if those have changed.

**Routine collection writes no more than it frees.** It surveys the young packs and condemns the run whose garbage
most outweighs its live bytes. So all collections together write less than was pushed, rescues aside, and up to half
of a surveyed pack can stay garbage until `kedge repo gc`. Since a rescue reads all that is retained, a collection
waits until half as much again has expired.

## Size against stock Git

`go test ./internal/repo/maintain -run StockGit -v` pushes each commit first as a draft that is then deleted, so nearly
every survivor loses its delta base and is stored against a relative instead. Stock Git's figure is a bare
repository after `git repack -adf` and `git gc --prune=now`.

| history | bucket before | after one `gc` | stock Git | ratio |
|---|---|---|---|---|
| generated, 120 commits | 424,248 | 204,066 | 183,658 | 1.11 |
| Litestream, 638 first-parent commits (`KEDGE_TEST_HISTORY`) | 5,210,643 | 2,668,930 | 2,417,386 | 1.10 |

The first comparison left out `repack -adf` and gave 0.79, because `git gc` kept the poor deltas of `fast-import`.

Kedge does not search for deltas, so a history pushed with none stays large. A checkpoint also holds up to 16,384
verdicts, which can outweigh a tiny repository that has had thousands of pushes.

## Can the tests fail?

The race tests run a story once for each request of the server in question, and stop it there while the other party
acts. Each safeguard was removed in turn, with `go test -overlay`:

| removed | caught by, among others |
|---|---|
| rescuing what refs name | `PushRevivesGarbageAtEveryStep/bare_ref` |
| rescuing what later packs name | the same, `/parent`, `/tree_entry`, `/unreachable_object` |
| rescuing delta bases | the same, `/delta_base` |
| the depth of a rescued base | `SurvivorsCanReplaceTheirRun` |
| pushes avoiding condemned packs | `PushRevivesGarbageAtEveryStep`, all cases |
| refusing a push of a closed generation | `PushPausedForAWholeCollection` |
| refusing a record of one (both checks) | `PushPausedForAWholeCollection` |
| refusing a repack, or a checkpoint, of one | `PrimaryPausedAtEveryStepWhileARivalSweeps` |
| sparing the open generation | `EachOfSeveralCollectionsFreesTheSpaceUnderPushes` |
| sparing intents | `ImportOutlastsSeveralCollections` |
| old values as roots | `OlderPositionIsReadWhileACollectionRuns` |
| the bucket's clock, or its rounding | `ListedRefCanBeFetchedElsewhereForTheWholeWindow` |
| dating an idle index | `EachOfSeveralCollectionsFreesTheSpaceUnderPushes` |
| finishing another's collection | `PrimaryKilledAtEveryStep` |
| giving up staging | `StagingIsGivenUpIfEarlierPacksAreCondemned` |
| restarting when a file is gone | `ColdRebuildRacesACollectionAtEveryRead` |
| reading the index when a pack is gone | `WarmCopyDownloadsWhileACollectionSweeps` |
| snapshots pinning their files | `SlowCloneOutlastsACollection` |
