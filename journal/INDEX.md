# The rest of the journal

[The first page](README.md) lists the decisions that stand. This one is generated with it.

## Decisions that were replaced

#### The log

1. [A log's backlog holds back new pushes](decisions/backlog.md) (replaced)
1. [Writing a push's record before the push is submitted](decisions/foretelling.md) (replaced)
1. [One write in a push's way](decisions/one-write.md) (replaced)
1. [The log orders LFS uploads, but names no object](decisions/ordered-uploads.md) (replaced)
1. [A push that a cold server relays](decisions/relayed-pushes.md) (replaced)
1. [Telling a restored log from the one that it replaced](decisions/restored-logs.md) (mostly replaced)

#### Refs and objects

1. [Long reads are planned from a commit graph that lists changes](decisions/commit-graph.md) (mostly replaced)
1. [A small request that proves costly changes lanes](decisions/costly-requests.md) (replaced)
1. [An overloaded server refuses pushes at once, by a window](decisions/push-window.md) (replaced)
1. [Shallow clones for little more than their SHA-1](decisions/sending-less.md) (replaced)
1. [A request that waits holds no place](decisions/slow-clients.md) (replaced)

#### Upkeep

1. [Filling the cache: buffers and pwrite, not a writable mapping](decisions/cache-downloads.md) (replaced)
1. [When to merge packs](decisions/merge-policy.md) (replaced)
1. [A replaced pack stays only while all its objects exist](decisions/replaced-packs.md) (replaced)

#### Storage and the cluster

1. [Most copies leave large blobs in the bucket](decisions/skeletons.md) (replaced)
1. [How records and packs reach 400 copies](decisions/spreading.md) (mostly replaced)
1. [Bounding what a long answer has on its way gained nothing at full size](decisions/windows.md) (replaced)

#### Around Git

1. [Forks hold their parent's files, and then look again](decisions/forks.md) (replaced)
1. [Where LFS objects live, and when they go](decisions/lfs-objects.md) (mostly replaced)
1. [A fork that has lost its hold copies what it borrows](decisions/lost-holds.md) (replaced)
1. [An attempt that failed: the record of `mirror --push` in the bucket](decisions/push-record.md) (replaced)
1. [A full list of revocations folds, and refuses nobody](decisions/revocation-room.md) (replaced)

## Measurements

#### The log

1. [Performance of earlier builds](measurements/earlier-builds.md)
1. [The fleet, before format 4](measurements/fleet.md)
1. [The loop and forks, timed in turn with format 4, on a starved host and a quiet one](measurements/loop-after-pins.md)
1. [The loop's targets, beside the last release and the first version](measurements/loop-beside-two-builds.md)
1. [The loop of format 9, beside the last release](measurements/loop-of-format-9.md)
1. [Where the loop's last milliseconds and cores are](measurements/loop-traced.md)
1. [Thousands of pushes a second, on separate machines](measurements/rates.md)
1. [Where the slow loops' time goes, and one place that hedges](measurements/slow-loops.md)
1. [The loop at the end of format 9](measurements/the-loop-at-the-end-of-format-9.md)
1. [What the first fixes of format 10 cost the loop](measurements/what-format-10-costs.md)
1. [What all the fixes of format 10 cost](measurements/what-the-round-of-fixes-cost.md)

#### Refs and objects

1. [Where the CPU and the heap go](measurements/cpu-and-heap.md)
1. [What holds the loop back under clones, slow clients and overload](measurements/flow-under-load.md)
1. [Why pushes stalled in long runs](measurements/long-runs.md)
1. [Each kind of read against stock Git, and what was done about the misses](measurements/reads-after.md)
1. [Where real Git spends a loop](measurements/real-git.md)

#### Upkeep

1. [What 30 GB showed](measurements/cold-rebuild.md) (replaced)
1. [The monorepo at three sizes, and on two real histories](measurements/monorepo-at-three-sizes.md)
1. [The monorepo's memory at three sizes, and the targets that stay missed](measurements/monorepo-memory-and-misses.md)
1. [Segments and collection at 30 GB](measurements/segments-at-30-gb.md)
1. [Large reads and upkeep on a small cache](measurements/small-cache.md)
1. [What upkeep costs](measurements/upkeep-costs.md)

#### Storage and the cluster

1. [A real store: what Ceph does differently](measurements/ceph.md)
1. [What is in the tail on 400 servers](measurements/fleet-tail.md) (open)
1. [The full size, at format 9](measurements/full-size-of-format-9.md)
1. [The full size, rehearsed on one machine](measurements/full-size-rehearsal.md)
1. [The full size](measurements/full-size.md)
1. [Three million idle repositories](measurements/long-tail.md)
1. [Overloads of four shapes on six cores](measurements/overloads-on-six-cores.md)
1. [The tail at full size](measurements/the-tail-at-full-size.md)
1. [Where the time goes at full size](measurements/where-the-time-goes.md)

#### Around Git

1. [The seeded test of landings fails on the release](measurements/drawn-landings-on-the-release.md)
1. [What the mirror's fixes cost in lag](measurements/mirror-lag.md)

#### Checking

1. [What keeps CI over 12 minutes](measurements/ci-at-the-end-of-format-9.md)
1. [The README of 5935a5c: what its fixes cost, its limits, and its changelog](measurements/costs-of-format-4.md)
1. [The main job under field conditions, before this round](measurements/field-before.md)
1. [A simulated fleet, and what it used before the block cache](measurements/fleet-simulation.md)
1. [Each kind of read against stock Git, before this round](measurements/reads-before.md)

#### Other

1. [The README's tests on 2 cores and on 16](measurements/everyday-tests.md)
1. [The figures of format 9, before its last round](measurements/figures-before-the-last-round.md)

## Reviews

1. [What the benchmark let pass, and how it now measures flow control](reviews/benchmark-audit.md)
1. [Cheap forks and the new collection under faults](reviews/cheap-forks-and-collection-under-faults.md)
1. [An independent check of import, export and the commands](reviews/checked-admin.md)
1. [An independent check of the fixes for another file's bytes](reviews/checked-another-files-bytes.md)
1. [An independent check of the fixes to the API, protections, revocation and webhooks](reviews/checked-api.md)
1. [Independent testers of the whole system, and of each of the last fixes](reviews/checked-by-testers.md)
1. [An independent check of seven fixes: clocks, revocations, unread requests and others](reviews/checked-clocks-and-unread.md)
1. [An independent check of the copy that demand builds, and of seven other fixes](reviews/checked-copies-and-marks.md)
1. [An independent check of the door's test, three late fixes, and the tests that promises name](reviews/checked-door-and-named-tests.md)
1. [Trying to break undeletes, the LFS catalog, claims on names and skipped positions](reviews/checked-forks-and-catalogs.md)
1. [An independent check of forks, and of what holds a file against a sweep](reviews/checked-forks.md)
1. [An independent check of fourteen fixes that had not been staged](reviews/checked-fourth-fixes.md)
1. [An independent check of the last fixes to LFS, revocation, views and the client](reviews/checked-fronts.md)
1. [An independent check of the rest of the operator's guide](reviews/checked-guide-rest.md)
1. [An independent check of the fixes to packs' indexes, copies, stops, lists of files, `verify` and restores](reviews/checked-indexes-and-kept-records.md)
1. [An independent check of forgotten keys and of checked connections](reviews/checked-keys-and-pools.md)
1. [An independent check of the label in a push's URL](reviews/checked-labels.md)
1. [An independent check of the last fixes](reviews/checked-last-fixes.md)
1. [The testers' last leads](reviews/checked-last-leads.md)
1. [An independent check of late requests and of a push's listing](reviews/checked-late-requests.md)
1. [An independent check of the later fixes to committing](reviews/checked-later-commit-fixes.md)
1. [An independent check of the later fixes to upkeep](reviews/checked-later-upkeep-fixes.md)
1. [An independent check of linking only what has been seen](reviews/checked-linking.md)
1. [An independent check of the newcomer that leaves a crowd alone](reviews/checked-newcomer.md)
1. [An independent check of the fixes to objects, fetches and running answers](reviews/checked-objects.md)
1. [An independent check of the operator's procedures](reviews/checked-operations.md)
1. [An independent check of three fixes for outages, and two for labels](reviews/checked-outages-and-labels.md)
1. [An independent check of the fixes to peers and to the store's answers](reviews/checked-peers-and-bucket.md)
1. [Pins, and upkeep's queue, were checked for lost data](reviews/checked-pins-and-the-queue.md)
1. [Relays, handovers and the backlog were checked for wrong answers](reviews/checked-relays-and-handovers.md)
1. [An independent check of a restore's consent](reviews/checked-restore-consent.md)
1. [An independent check of the checksums of temporary files, and of what earlier checks suspected](reviews/checked-sealed-bytes-again.md)
1. [An independent check of the fixes for sealed bytes, and of four others](reviews/checked-sealed-bytes.md)
1. [An independent check of the fixes that earlier checks made](reviews/checked-second-fixes.md)
1. [An independent check of tests that were changed for a starved machine](reviews/checked-starved-tests.md)
1. [An independent check of changed tests](reviews/checked-strictness.md)
1. [An independent check of the quicker sweep and the longer backlog](reviews/checked-sweep-and-backlog.md)
1. [An independent check of changed and removed tests](reviews/checked-tests.md)
1. [Checkouts, deputies and the budget for fetches were checked](reviews/checked-the-last-changes.md)
1. [An independent check of the fixes that nobody else had read](reviews/checked-third-fixes.md)
1. [An independent check of the fixes to upkeep and to a replica's memory](reviews/checked-upkeep.md)
1. [An independent check of large landings, remembered tags and a landing's wait](reviews/checked-uploads-and-tags.md)
1. [What an independent check found in sparse checkouts, layers, small caches and appendices](reviews/checkouts-and-caches-checked.md)
1. [Checks, shared hooks and mirrors](reviews/checks-hooks-and-mirrors.md)
1. [What an independent check found in committing and collection](reviews/commit-checked.md)
1. [The bucket's copy, stray keys and collection in windows](reviews/copies-forks-and-collection.md)
1. [The recorders on credits, appendices and layers](reviews/credits-and-layers-recorded.md)
1. [What each way of carrying a repository over keeps](reviews/fates-of-stored-state.md)
1. [Every run of the fault check, up to the first build of format 5](reviews/fault-checks-of-format-4.md)
1. [Faults that had been described, but never staged](reviews/faults-without-a-script.md)
1. [The files that users write, saved in other ways](reviews/files-that-users-write.md)
1. [The final check of format 10](reviews/final-check-of-format-10.md)
1. [The final check of format 9](reviews/final-check-of-format-9.md)
1. [The drills and the known bugs on the final build](reviews/final-drills.md)
1. [The final build against its promises](reviews/final-promises.md)
1. [The first independent checks of the round on bugs](reviews/first-checks-of-format-10.md)
1. [The fixes at the limits were checked](reviews/fixes-at-the-limits-checked.md)
1. [What an independent check found in flow control](reviews/flow-checked.md)
1. [An attempt to break format 5, the table of receipts, a push's position, and ticks](reviews/format-5-and-requests.md)
1. [Format 5 and the new committer under faults](reviews/format-5-under-faults.md)
1. [The fixes since 392d35b, and their independent checks](reviews/format-7-checked.md)
1. [The fixes since 4cf4473d, and their independent checks](reviews/format-8-checked.md)
1. [The rules of format 9, under an independent check](reviews/format-9-checked.md)
1. [The keepers, and the fixes beside them, were checked](reviews/keepers-and-second-fixes-checked.md)
1. [The last fixes of format 10 were checked](reviews/last-fixes-of-format-10-checked.md)
1. [The manual, followed by a newcomer](reviews/manual-followed.md)
1. [The manual of format 9, followed by a new reader](reviews/manual-of-format-9-followed.md)
1. [Rollups, the trunk, reading on demand and the new decoder](reviews/new-ways-to-read.md)
1. [An attempt to break the committer that has one path](reviews/one-way-to-commit.md)
1. [The store's connection pool, gatherers and reading ahead](reviews/own-pool-and-gatherers.md)
1. [Pins, upkeep's queue and the new commit path under faults](reviews/pins-and-the-queue-under-faults.md)
1. [Purge, and collection in stages, were checked for lost data and leaks](reviews/purge-and-staged-collection.md)
1. [An attempt to break the merge queue, reverts, offboarding, traces and the audit trail](reviews/queue-reverts-and-offboarding.md)
1. [An attempt to break the faster reads and confirmations](reviews/reads-and-confirmations-checked.md)
1. [Receivers' records, the shorter loop and the indexed history](reviews/receivers-records.md)
1. [The end of the round for correctness](reviews/round-ended.md)
1. [An independent check of landings, reviews, positions and safe defaults](reviews/rules-changes.md)
1. [An independent check of a cold server's long reads](reviews/rules-cold.md)
1. [An independent check of the loop behind balancers, and of the rules for mirrors, pruning, submodules and links](reviews/rules-refs.md)
1. [What an independent check found in the fence, the promotion and the one format](reviews/rules-rollback.md)
1. [An independent check of purges, tokens and private LFS objects](reviews/rules-secrets.md)
1. [An independent check of trusted writes](reviews/rules-trust.md)
1. [A security review of every route](reviews/security-review.md)
1. [An independent check of segments, graphs in packs and marking from them](reviews/segments-and-marks-checked.md)
1. [The recorders on segments and the new loop](reviews/segments-and-the-loop-recorded.md)
1. [What an independent check found in SHA-256 repositories](reviews/sha256-checked.md)
1. [Sweeping the packs at every read of a request, and what that found](reviews/swept-under-a-reader.md)
1. [The tests that changed with format 5 were checked for strictness](reviews/tests-after-format-5.md)
1. [The waits that left the loop, under an independent check](reviews/the-loop-checked.md)
1. [The fixes since 61fd4104, and their independent checks](reviews/third-session-checked.md)
1. [What an independent check found in restoring and undeleting](reviews/ways-back-checked.md)

## Bugs

### Open

#### Lost data

1. [With no copy, repair cannot make some lost files of upkeep again](bugs/open/repair-cannot-remake-what-the-manual-says.md)

#### Wrong answer

1. [A change that has landed beneath another can still be told as dropped](bugs/open/carried-change-can-still-end-as-dropped.md) (partly fixed)
1. [A submodule that only a branch has can still be filled with its parent's files](bugs/open/submodule-gets-its-parent.md) (partly fixed)
1. [Where no row tells of an earlier release's landing, some repeats are not known](bugs/open/unrecorded-landing-with-its-own-people.md) (partly fixed)

#### Security

1. [A fork goes on serving what its parent's mirror has dropped, until someone runs gc](bugs/open/fork-of-a-large-mirror-never-withholds.md)
1. [A fork whose parent has been erased serves the LFS objects of a dropped value](bugs/open/orphaned-fork-serves-a-dropped-lfs-object.md)
1. [A planted pointer shows a withheld LFS object](bugs/open/planted-pointer-shows-a-withheld-lfs-object.md)

#### Crash or hang

1. [Not all of a server's memory is counted against --memory](bugs/open/memory-is-not-bounded-in-sum.md) (partly fixed)
1. [A read waits for a disk that has stalled](bugs/open/read-hangs-on-a-stalled-disk.md)
1. [Some long waits were seen once, and never traced](bugs/open/waits-that-were-not-traced.md)

#### Broken promise

1. [Collection can break a clone whose server can read the bucket but not write to it](bugs/open/answer-that-cannot-be-marked.md) (partly fixed)
1. [The backlog of a brief outage was turned away as an overload](bugs/open/backlog-after-an-outage.md) (partly fixed)
1. [A fetch sends a copied file again if that is cheaper than to find it](bugs/open/cheap-copies-sent-again.md) (partly fixed)
1. [A client that can be given no position has honest pushes refused](bugs/open/client-without-a-position-is-doubted.md) (partly fixed)
1. [Servers with empty disks slow a large fleet](bugs/open/cold-servers-slow-the-fleet.md) (partly fixed)
1. [A collection can take a commit that a push was just shown](bugs/open/collected-base-among-many-refs.md)
1. [A seal that is too costly is left out](bugs/open/costly-seal-is-skipped.md)
1. [Three faults that cost time](bugs/open/costs-that-stay.md)
1. [After a crash, no revocation is confirmed for an hour](bugs/open/crash-leaves-revocations-unconfirmed.md)
1. [Some fetches are still sent far more than by stock Git](bugs/open/fetches-still-larger-than-stock.md) (partly fixed)
1. [Long reads of a huge history crawl until upkeep has settled](bugs/open/full-clone-without-a-graph.md) (partly fixed)
1. [Kedge cannot free room on a store that is full](bugs/open/full-store-cannot-be-freed.md) (partly fixed)
1. [On a small cache, gc may read a large repository many times over](bugs/open/gc-outgrows-its-loan.md) (partly fixed)
1. [`gc` can return while expired objects are still served](bugs/open/gc-returns-with-garbage.md) (partly fixed)
1. [Git loses its position when its connection ends](bugs/open/git-loses-its-position.md)
1. [Hundreds of servers with no peers overload the store with clones](bugs/open/large-fleet-without-peers.md) (partly fixed)
1. [A small push with several versions of a very large file can be refused for want of disk](bugs/open/large-versions-find-no-disk.md)
1. [Several tenants together can take what no one of them can](bugs/open/many-tenants-together.md) (partly fixed)
1. [On a slow store, a server that reaches no peer can fail pushes](bugs/open/no-peers-on-a-slow-store.md) (partly fixed)
1. [Under an overload of clones, few finish before their clients give up](bugs/open/overload-of-long-requests-finishes-few.md) (partly fixed)
1. [Under overload peers left a working committer, and outcomes were unknown](bugs/open/overload-slows-the-committer.md) (partly fixed)
1. [Some long reads use no segments](bugs/open/reads-that-use-no-segments.md)
1. [With `credential.useHttpPath`, a redirected push finds no token](bugs/open/redirect-hides-the-path.md)
1. [A server that cannot write one owner's keys keeps that owner's forks, sweeps and webhooks](bugs/open/server-that-fails-one-owner-keeps-its-upkeep.md)
1. [A requested gc can take over 90 s amid faults](bugs/open/slow-gc.md) (partly fixed)
1. [Pushes to many repositories are refused when the store is only slow](bugs/open/slow-store-is-taken-for-a-full-one.md)
1. [On a slow store, API commits that race for one branch fail](bugs/open/slow-store-refuses-racing-commits.md) (partly fixed)
1. [A requested sweep takes seconds for each repository that has garbage](bugs/open/slow-sweep.md) (partly fixed)
1. [In some outages a request takes over 15 s to fail](bugs/open/some-failures-outlast-15s.md)
1. [A stale entry in `.netrc` hides a credential helper's token from a push that is redirected](bugs/open/stale-netrc-hides-a-token.md) (partly fixed)
1. [A reader that has stopped holds up a drain or a collection for 11 minutes](bugs/open/stopped-reader-holds-a-drain.md)
1. [In an upgrade from format 8, a repeat with the same key gets another answer](bugs/open/upgrade-changes-a-keys-answer.md)

#### Test

1. [The simulated fleet exceeded a ceiling now and then](bugs/open/fleet-test-fails-now-and-then.md) (partly fixed)

### Fixed, or no bugs

#### Lost data

1. [`--accept` took a damaged key](bugs/fixed/accept-takes-a-damaged-key.md)
1. [A landing or a repeated key was acknowledged without the checks that a push waits for](bugs/fixed/acknowledged-by-a-bystander.md)
1. [A running server whose address for the bucket comes to lead to a copy works on the copy](bugs/fixed/address-moves-to-a-copy.md) (outside the model)
1. [Any status of 200 was taken for the store's success](bugs/fixed/any-answer-taken-for-success.md)
1. [With the guide's settings, nginx repeated a deletion, and took the name's next repository](bugs/fixed/balancer-repeats-delete.md)
1. [A command with `--bucket` wrote through a gateway that ignores conditions](bugs/fixed/bucket-command-skips-the-probe.md)
1. [A flag that repeated its variable was ignored, and the command went to another cluster](bugs/fixed/bucket-flag-ignored.md)
1. [A cache evicted the only copy of a file that the bucket had lost](bugs/fixed/cache-evicts-the-only-copy.md)
1. [The loop for upgrades lost a fork's default branch that is not UTF-8](bugs/fixed/carried-default-branch-not-utf8.md)
1. [A client's retry passed for a new request](bugs/fixed/client-retry-takes-new-position.md)
1. [A lifecycle rule that moves objects to a cloud tier was accepted](bugs/fixed/cloud-tier-rule-passes.md)
1. [A lifecycle rule that was added while servers ran went unseen](bugs/fixed/completed-upload-is-not-looked-for.md)
1. [Eight connections that ended together let a write go unchecked](bugs/fixed/connections-closed-together-end-the-check.md)
1. [A server on a copy of the bucket joined the live cluster](bugs/fixed/copied-bucket-joins.md)
1. [The copy deleted a file of the audit trail that its source had lost](bugs/fixed/copy-deletes-a-lost-audit-file.md)
1. [A copy missed a rollback whose traces had all expired](bugs/fixed/copy-misses-an-expired-rollback.md)
1. [A stale copy of a hold vouched for a swept file](bugs/fixed/copy-vouches-for-swept.md)
1. [A page of another file's records passed in an LFS upload](bugs/fixed/crc-of-a-clients-records.md)
1. [A page of another pack's buckets passed every check, and a collection dropped live objects](bugs/fixed/crc-of-sealed-bytes.md)
1. [A cut-over left LFS objects and waiting landings behind, or replaced the mirror and failed](bugs/fixed/cut-over-leaves-things-behind.md)
1. [Damage to a parent's log hid a release from a fork that was put back](bugs/fixed/damage-hides-a-release.md)
1. [A disk that gave a wrong byte once could make a push store it](bugs/fixed/damage-that-comes-and-goes.md)
1. [One flipped bit of the data key left no server able to start on the backup](bugs/fixed/damaged-key-spoils-the-backup.md)
1. [Damaged limits were copied over the good ones](bugs/fixed/damaged-limits-spoil-the-backup.md)
1. [One push made a mistaken deletion permanent](bugs/fixed/delete-then-push.md)
1. [Deleting a parent hid LFS objects that its fork had accepted](bugs/fixed/deleted-parent-hides-a-forks-lfs-objects.md)
1. [A late deletion took work that came after its position](bugs/fixed/deletion-ignores-since.md)
1. [A sweep's deletion that is on its way can outlast the repair of a deleted fork's pin](bugs/fixed/deletion-outlasts-a-repair.md)
1. [Pushes were acknowledged on top of a record that the store had dropped](bugs/fixed/dropped-record-is-acknowledged.md)
1. [One dropped file of upkeep lost pushes whose own files were intact](bugs/fixed/dropped-repack-loses-intact-pushes.md)
1. [An export or a move leaves dropped values behind, and does not say so](bugs/fixed/dropped-values-left-behind-silently.md)
1. [The empty file, pushed as a delta, made a repository that nobody could clone](bugs/fixed/empty-file-as-delta.md)
1. [A swap that linked nothing began a new log over a lost index](bugs/fixed/empty-swap-begins-a-log-over-a-lost-one.md)
1. [An export rescued nothing if it met a loss after its bundle had begun](bugs/fixed/export-breaks-off-unrescued.md)
1. [A failed export erased whatever else had been put into its folder](bugs/fixed/export-erases-what-it-did-not-write.md)
1. [An export said that it had succeeded, and lacked data](bugs/fixed/export-leaves-data-out.md)
1. [The rebuilt mirror could rewind another host's `main`, and finish with nothing](bugs/fixed/faults-of-the-rebuilt-mirror.md)
1. [One or two connections that ended let a write go unchecked](bugs/fixed/few-closed-connections-end-the-check.md)
1. [A slow sweep took files that had come back to their owner and been forked](bugs/fixed/files-come-back-behind-a-sweep.md)
1. [A mirror took a gateway's page for a stored LFS object](bugs/fixed/finish-takes-a-page-for-an-lfs-upload.md)
1. [`--force` overwrote work that it was not given for](bugs/fixed/force-reaches-another-repository.md)
1. [`'*' --force` deleted a copy with a push that had just arrived](bugs/fixed/forced-copy-anew-deletes-a-new-push.md)
1. [`--finish --force` overwrote a name that had been cut over](bugs/fixed/forced-finish-overwrites-beside-a-narrow-mirror.md)
1. [`--force` for one repository of a move undid the cut-over of another](bugs/fixed/forced-finish-undoes-a-cut-over.md)
1. [A fork was acknowledged on a file that a restore of the bucket had removed](bugs/fixed/fork-across-a-restore.md)
1. [A fork carried a damaged record into the backup](bugs/fixed/fork-carries-damage-into-the-backup.md)
1. [A landing from a fork, and an export, dropped LFS objects whose pointers were unusual](bugs/fixed/forms-of-lfs-pointers.md)
1. [A sweep that could not read a pin went on without it](bugs/fixed/half-made-sweep-plan.md)
1. [Git with a credential helper posted with no position, so a push could apply twice](bugs/fixed/helper-push-has-no-position.md)
1. [An import left out a source's `refs/kedge/import` without a word](bugs/fixed/import-drops-its-own-ref.md)
1. [An import said that it had succeeded, and lacked data](bugs/fixed/import-leaves-data-out.md)
1. [A warm or restarted server built on what the bucket no longer had](bugs/fixed/index-ahead-of-files.md)
1. [A collection that was cut off hid an LFS object to which an acknowledged push pointed](bugs/fixed/interrupted-gc-hides-a-live-lfs-object.md)
1. [An interrupted restore advised a repeat, and did not say that it had been made](bugs/fixed/interrupted-restore-says-run-it-again.md)
1. [Two restores in a row could leave the log without a record that the index had kept](bugs/fixed/kept-record-and-two-restores.md)
1. [A commit with a key and a position overwrote a newer file](bugs/fixed/keyed-commit-ignores-since.md)
1. [A copier that was killed left a hole in the audit trail](bugs/fixed/killed-copy-loses-the-audit-trail.md)
1. [An older server took a push's label for the end of its view](bugs/fixed/label-taken-for-a-view.md)
1. [One huge restore made the audit trail unreadable, and failed every backup](bugs/fixed/large-restore-breaks-the-audit-trail.md)
1. [A landing or a commit that its client had given up was merged onto a newer branch](bugs/fixed/late-landings.md)
1. [A request that its client had given up applied later, and undid newer work](bugs/fixed/late-requests.md)
1. [A restore that its client had given up wiped the pushes that came after](bugs/fixed/late-restore.md)
1. [After `git remote set-url`, a push succeeded without its LFS objects](bugs/fixed/lfs-after-set-url.md)
1. [A new repository whose index was lost was called "not found"](bugs/fixed/lost-first-index-is-not-found.md)
1. [A lost index and one push erased a repository from the backup](bugs/fixed/lost-index-erases-the-backup.md)
1. [A lost data key was made anew, and then replaced the good one in the backup](bugs/fixed/lost-key-ends-webhooks-in-the-backup.md)
1. [In a quiet repository, a request that may race never grew old](bugs/fixed/may-race-outlasts-its-time.md)
1. [Rows of another pack's index made a merge drop a push](bugs/fixed/merge-trusts-another-index.md)
1. [A mirror cannot always tell what its source has let expire from what it has lost](bugs/fixed/mirror-confuses-expiry-and-recovery.md)
1. [A mirror deleted a ref whose file on the source was empty](bugs/fixed/mirror-deletes-damaged-ref.md)
1. [A mirror of a plain URL deleted the refs that narrower credentials hid](bugs/fixed/mirror-deletes-hidden-refs.md)
1. [A mirror deletes a ref that its host begins to hide from the same credentials](bugs/fixed/mirror-deletes-what-its-host-hides.md)
1. [With `external_lfs`, a move left every stored LFS object behind](bugs/fixed/mirror-drops-stored-lfs.md)
1. [`kedge mirror '*'` followed its source back to a backup](bugs/fixed/mirror-follows-a-recovered-source.md)
1. [A mirror that lost its work folder forgot the LFS objects that it owed](bugs/fixed/mirror-forgets-lacking-lfs.md)
1. [Deletions that were held back were made by the next pass](bugs/fixed/mirror-hold-back-lapses.md)
1. [A mirror missed another user in Git's cookie file](bugs/fixed/mirror-misses-another-cookie.md)
1. [A mirror missed other credentials that came from askpass, or from one of two headers](bugs/fixed/mirror-misses-changed-credentials.md)
1. [A header in Git's configuration replaced `--other-token`](bugs/fixed/mirror-reads-with-another-token.md)
1. [A move from format 8 changed what an expiry matched, and branches were deleted early](bugs/fixed/moved-expiry-deletes-branches-early.md)
1. [Servers went on acknowledging pushes into a folder bucket that had been moved aside](bugs/fixed/moved-folder-loses-pushes.md)
1. [The hold of a namesake hid a good copy, and an undeleted repository was swept away](bugs/fixed/namesakes-hold-hides-a-copy.md)
1. [A change that ends `.lfsconfig` needs no LFS objects, if the rules are in a subfolder](bugs/fixed/nested-rules-pass-when-lfsconfig-ends.md)
1. [A Kedge token in `.netrc` ended a mirror's look for hidden refs](bugs/fixed/netrc-token-ends-the-look-for-hidden-refs.md)
1. [A new webhook for an owner missed its first events](bugs/fixed/new-owner-hook-misses-events.md)
1. [An older copy could be copied over the backup](bugs/fixed/older-copy-overwrites-the-backup.md)
1. [An older index rolled the backup back](bugs/fixed/older-index-rolls-the-backup-back.md)
1. [A server whose address for the bucket led to an empty store went on working](bugs/fixed/one-server-on-another-store.md)
1. [One wrong date from the store ended the retention window](bugs/fixed/one-wrong-date.md)
1. [After one 503, a follower deleted hidden refs for ten minutes](bugs/fixed/outage-ends-the-look-for-hidden-refs.md)
1. [`--own-connections` behind a proxy that pools them lets a late push apply](bugs/fixed/own-connections-behind-a-pool.md) (outside the model)
1. [A collection deleted an undeleted repository's LFS objects once its pin on itself was gone](bugs/fixed/own-lfs-rests-on-a-pin.md)
1. [Deleting an owner dropped its webhooks' last events](bugs/fixed/owners-deletion-drops-its-last-events.md)
1. [A push was acknowledged without an LFS object, if an earlier push had brought its pointer](bugs/fixed/pointer-tracked-later.md)
1. [A copy that spanned a raise of the level dropped its audit trail](bugs/fixed/promoted-copy-forgets-the-audit-trail.md)
1. [A prune through the active view, and then `git push --mirror`, deletes the idle refs](bugs/fixed/prune-through-the-active-view.md)
1. [Below level 7, a purge of an erased name reaches strangers](bugs/fixed/purge-of-an-erased-name-reaches-strangers.md)
1. [A purge erased a suspended owner's deleted fork](bugs/fixed/purge-reaches-a-suspended-owner.md)
1. [A purge reached the forks of an unrelated repository of the name](bugs/fixed/purge-reaches-unrelated-forks.md)
1. [A purge destroyed the clean commits before a secret](bugs/fixed/purge-takes-clean-history.md)
1. [A push dropped the only good copy of a damaged record](bugs/fixed/push-drops-a-good-record.md)
1. [`--push --follow` deleted again a branch that was restored on the other host](bugs/fixed/push-follower-deletes-restored-branch.md)
1. [`--push --follow` deleted a restored branch, and stopped copying a forced one](bugs/fixed/push-follower-misjudges-lag.md)
1. [`--push --follow` can undo a rollback of a ref that it is leaving alone](bugs/fixed/push-follower-takes-a-rollback-for-lag.md)
1. [`--push --follow` undid a rollback of a ref that it had always left alone](bugs/fixed/push-follower-undoes-a-rollback.md)
1. [`--push` deleted the other host's `main` through a symbolic ref](bugs/fixed/push-mirror-deletes-main.md)
1. [After a move to a backup, `mirror --push` removed what the backup lacked from the other host](bugs/fixed/push-mirror-follows-a-recovery.md)
1. [`--push` sent no LFS objects for refs that the other host had already](bugs/fixed/push-mirror-skips-lfs.md)
1. [`--push` undid a rollback that was made on the other host](bugs/fixed/push-mirror-undoes-a-rollback.md)
1. [A `--force` that waited behind `--finish` undid the cut-over](bugs/fixed/queued-force-undoes-a-cut-over.md)
1. [Commits that named one position overwrote each other](bugs/fixed/racing-since-commits-overwrite.md)
1. [A fork that is put back while its hold is being narrowed loses the released files](bugs/fixed/release-overtakes-restored-fork.md)
1. [A renewed copy of a hold vouched for a file that had been swept](bugs/fixed/renewed-copy-vouches-for-swept.md)
1. [A repair forgets the LFS objects that were lost with their table](bugs/fixed/repair-forgets-objects-of-a-lost-table.md)
1. [After a lost pin, a repair left a renamed repository's history unpinned](bugs/fixed/repair-leaves-history-unpinned.md)
1. [`repair` succeeded though a fork had lost its pin](bugs/fixed/repair-passes-a-lost-pin.md)
1. [`kedge repair` of a fork destroyed another fork's pack in a record that they share](bugs/fixed/repair-spoils-a-shared-record.md)
1. [`kedge repair` of a fork wrote back stale or garbled bytes of another fork's pack](bugs/fixed/repair-writes-back-stale-bytes.md)
1. [A repeated restore of a ref undid a later push, if the first had changed nothing](bugs/fixed/repeated-ref-restore-undoes-a-later-push.md)
1. [After an undelete, a repeated restore deleted the pushes since the first](bugs/fixed/repeated-restore-after-an-undelete-deletes-pushes.md)
1. [A repeated restore deleted the pushes since the first](bugs/fixed/repeated-restore-deletes-later-pushes.md)
1. [A new build replayed an old log to other verdicts, and dropped an acknowledged branch](bugs/fixed/replay-changes-verdicts.md)
1. [One `git push` applied twice, or to a later repository than its LFS objects](bugs/fixed/reposted-push.md)
1. [A rescue left out the LFS objects that a fork or a renamed repository had inherited](bugs/fixed/rescue-drops-inherited-lfs.md)
1. [After a restart, a server deleted the only good copy of a lost file](bugs/fixed/restart-evicts-the-only-copy.md)
1. [A restore took refs from another table on its disk](bugs/fixed/restore-reads-another-table.md)
1. [A fork that was put back was destroyed by its parent's sweep](bugs/fixed/restored-fork-swept.md)
1. [A push was acknowledged on top of a file that a restore of the bucket had removed](bugs/fixed/restored-in-mid-push.md)
1. [A report that was sent again undid a later failure](bugs/fixed/retried-check-undoes-failure.md)
1. [A revert of a merge kept the bad change, and removed everyone else's](bugs/fixed/revert-undoes-other-peoples-work.md)
1. [A sweep's deletion that lands after a rollback removes a file that the older log needs](bugs/fixed/rollback-meets-a-deletion.md) (outside the model)
1. [Three rollbacks during one commit can leave a log that names a missing file](bugs/fixed/rollbacks-to-and-fro.md) (outside the model)
1. [A second `--finish` succeeded without the LFS objects that the first had named](bugs/fixed/second-finish-hides-missing-lfs.md)
1. [One server with a shorter `--retain` shortened everyone's window](bugs/fixed/shorter-retain-destroys-history.md)
1. [Some writes that a rollback removed in mid-change got no look](bugs/fixed/some-dropped-writes-get-no-look.md)
1. [A sparse clone committed the other folders as deleted](bugs/fixed/sparse-clone-commits-deletions.md)
1. [A squash dropped messages in silence](bugs/fixed/squash-drops-messages.md)
1. [What a collection staged followed a pack that a seal had moved, and the repository was left damaged](bugs/fixed/stage-follows-a-moved-pack.md)
1. [An address that leads now to one store and now to another is not always noticed](bugs/fixed/store-changes-and-changes-back.md) (outside the model)
1. [Kedge deleted files on a disk that it had not made](bugs/fixed/store-deletes-users-files.md)
1. [A store that kept no metadata was accepted, and had no guard against late writes](bugs/fixed/store-without-metadata.md)
1. [A store whose clock was wrong ended the retention window early](bugs/fixed/stores-clock-is-believed.md)
1. [A new repository needs a ref table of the restored fork that had its name](bugs/fixed/successor-needs-unheld-table.md)
1. [A sweep aborted a live upload after a restore of the bucket](bugs/fixed/sweep-aborts-a-live-upload.md)
1. [A sweep that waited through a restore of the bucket deleted a ref table that was in use](bugs/fixed/sweep-across-a-restore.md)
1. [The sweep deleted keys that Kedge had not written](bugs/fixed/sweep-deletes-foreign-keys.md)
1. [A sweep that was paused missed a fork of a fork](bugs/fixed/sweep-misses-a-fork-of-a-fork.md)
1. [A running sweep deletes a deleted fork's files though `repair` has succeeded](bugs/fixed/sweep-undoes-a-repair.md)
1. [A tracked LFS pointer was acknowledged without its object, in three ways](bugs/fixed/tracked-pointer-without-its-object.md)
1. [An undelete that was cut off left a fork that its parent's purge destroyed](bugs/fixed/undelete-cut-off.md)
1. [An undelete or a fork ended the guard of pruned refs](bugs/fixed/undelete-forgets-shortened-listings.md)
1. [An undelete just after the raise to level 7 drops its history](bugs/fixed/undelete-just-after-raise-drops-history.md)
1. [After a rename, collection took history that was inside its window](bugs/fixed/undeleted-history-expires-early.md)
1. [A request with no key and no position, unread and never closed, can apply late](bugs/fixed/unread-request.md)
1. [A position that nobody could have seen let a repository be deleted](bugs/fixed/unseen-position-passes.md)
1. [In an upgrade, an old server erased a deleted repository after one window](bugs/fixed/upgrade-erases-a-deleted-repository.md)
1. [A file of upkeep is lost if the store drops it at the swap and its writer dies](bugs/fixed/upkeep-file-dropped-as-its-writer-dies.md)
1. [Ceph loses an object whose upload is aborted as it completes](bugs/fixed/upload-aborted-as-it-completes.md)
1. [An upload that was damaged behind a gateway was acknowledged](bugs/fixed/upload-without-checksum.md)
1. [Git with another User-Agent had no position, and its late push applied](bugs/fixed/user-agent-loses-position.md)
1. [A forced mirror that waited out an outage undid a cut-over](bugs/fixed/waiting-forced-mirror-undoes-a-cut-over.md)
1. [The documented way from an older bucket lost settings and LFS objects](bugs/fixed/way-across-formats.md)
1. [A fork joined a pin again under a membership that it had withdrawn](bugs/fixed/withdrawn-membership-used-again.md)
1. [A write that lands a second time, between two restores, can leave the log without its file](bugs/fixed/write-that-lands-twice.md) (outside the model)

#### Wrong answer

1. [A limit that was set with `--bucket` did not bind](bugs/fixed/abandoned-count-leaves-limit-unbound.md)
1. [A push whose upload had been swept was refused as "repository not found"](bugs/fixed/abandoned-entry-after-a-deletion.md)
1. [An administrator's git lfs push of a withheld object did nothing](bugs/fixed/admins-lfs-push-of-a-withheld-object-stores-nothing.md)
1. [Below level 8, an alias was refused because "size limits changed"](bugs/fixed/alias-is-refused-for-size-limits.md)
1. [Another pack's index made a lookup find an object that was not there](bugs/fixed/another-index-invents-an-object.md)
1. [A clone that had begun still broke in three ways](bugs/fixed/answer-gaps.md)
1. [A push that was applied was told that it had lost a race](bugs/fixed/applied-push-called-overtaken.md)
1. [A change that had applied was called refused](bugs/fixed/applied-undelete-is-called-damaged.md)
1. [Asking landed a change that was cancelled below level 10](bugs/fixed/asking-after-the-upgrade-lands-a-cancelled-change.md)
1. [Asking about a cancelled change landed it](bugs/fixed/asking-lands-a-cancelled-change.md)
1. [A squash that changed nothing was "not yet landed" for ever](bugs/fixed/asking-never-says-landed.md)
1. [An earlier position was read with today's default branch](bugs/fixed/at-takes-todays-default-branch.md)
1. [One bad read marked a sound LFS object as damaged](bugs/fixed/bad-read-marks-an-lfs-object.md)
1. [A batch offered an LFS object that was known to be damaged, so a client deleted the last good copy](bugs/fixed/batch-vouches-for-damaged.md)
1. [A merge followed a rename that Git does not see](bugs/fixed/binary-attribute-and-renames.md)
1. [Blame followed a move onto a symbolic link, and Git does not](bugs/fixed/blame-follows-a-move-onto-a-link.md)
1. [A block of another ref table, at the same offset, was served as good](bugs/fixed/block-of-another-table.md)
1. [A branch hid its files from a search, and `may_land` ignored who asked](bugs/fixed/branch-hides-from-a-search.md)
1. [A change was dropped for failing beside one that had been cancelled](bugs/fixed/cancelled-change-gets-another-dropped.md)
1. [A change that had landed beneath another was said to wait, and then to be dropped](bugs/fixed/carried-change-is-called-dropped.md)
1. [A change that landed beneath another was given a stranger's commit as its result](bugs/fixed/carried-wait-names-anothers-commit.md)
1. [A repeated check was answered with another event's position](bugs/fixed/check-copy-gives-a-false-position.md)
1. [A branch with a cherry-pick of one of the API's commits could not land](bugs/fixed/cherry-pick-of-an-api-commit-blocks-landing.md)
1. [A revocation was confirmed if a crashed server had been restarted twice](bugs/fixed/clean-stop-forgets-a-crash.md)
1. [The clients denied a keyed change that had been made](bugs/fixed/client-denies-a-commit-that-was-made.md)
1. [The three clients differed on odd names, cut downloads and gateways' errors](bugs/fixed/clients-differ.md)
1. [`kedge clone URL ../x` cloned elsewhere after a symbolic link](bugs/fixed/clone-dot-dot-through-a-link.md)
1. [`kedge clone` ignored settings that nobody had thought of](bugs/fixed/clone-ignores-fetch-setting.md)
1. [`kedge clone` missed settings and templates at relative paths](bugs/fixed/clone-misses-relative-settings.md)
1. [`kedge clone` obeyed a line of attributes that Git skips](bugs/fixed/clone-reads-attributes-otherwise.md)
1. [`kedge clone` mistook odd names](bugs/fixed/clone-takes-another-branch.md)
1. [Compare said that a fork's change may land, though its LFS objects were missing](bugs/fixed/compare-overlooks-a-forks-lfs.md)
1. [Landings found conflicts where Git has none, with no rename](bugs/fixed/conflicts-that-git-has-not.md)
1. [The console cut lists and names without a word](bugs/fixed/console-cuts-lists.md)
1. [The console hid a stopped server, its own silence and refused pushes](bugs/fixed/console-hides-trouble.md)
1. [A request can apply though another copy of it got 503](bugs/fixed/copy-applies-after-a-503.md) (the contract)
1. [A copy of a copy stopped once a busy repository had been collected](bugs/fixed/copy-of-a-copy-is-held-for-want-of-fingerprints.md)
1. [The copy of a promoted rehearsal posted to no webhook](bugs/fixed/copy-stays-a-rehearsal.md)
1. [`git fetch --deepen` can shorten a ref that the client neither asks for nor names](bugs/fixed/deepen-cuts-other-refs.md) (the contract)
1. [`git fetch --deepen` shortened the branches that it fetched](bugs/fixed/deepen-shortens-branches.md)
1. [`verify` calls a deleted fork of format 4 damaged](bugs/fixed/deleted-fork-of-format-4-called-unpinned.md)
1. [A post to a webhook began long after the hook was deleted](bugs/fixed/deleted-hook-gets-a-late-post.md)
1. [A command could deny a change that had been made](bugs/fixed/denied-though-made.md)
1. [A draining server refused right pushes as late copies](bugs/fixed/drain-loses-position.md)
1. [A revocation does not count a draining server that is cut off](bugs/fixed/draining-server-not-counted.md)
1. [A dry run said that a dropped change would wait](bugs/fixed/dry-run-passes-a-dropped-change.md)
1. [A dry run passed where the landing was refused](bugs/fixed/dry-run-passes-a-queue.md)
1. [A new log began over the lost index of an erased repository](bugs/fixed/erased-repository-loses-its-index.md)
1. [An error was sent with the status of a success](bugs/fixed/error-is-sent-as-a-success.md)
1. [The feed, newest first, left out expired events without a word](bugs/fixed/expired-events-newest-first.md)
1. [An export at the position of a deletion gave the refs of the name's next repository](bugs/fixed/export-at-the-deletion.md)
1. [After a move, a rebased commit from a fast clock landed again](bugs/fixed/fast-clock-relands-after-a-move.md)
1. [`--finish` failed beside the follower of many repositories](bugs/fixed/finish-fails-beside-follower.md)
1. [`--finish` left LFS objects behind on a source that had been made read-only](bugs/fixed/finish-takes-a-405-for-missing-lfs.md)
1. [No event said that a push had made a repository](bugs/fixed/first-push-is-no-creation.md)
1. [A name in a flag was split at its commas](bugs/fixed/flag-split-at-comma.md)
1. [`'*' --force` copied nothing, and exited with 0](bugs/fixed/forced-pattern-passes-over-a-narrower-mirror.md)
1. [A forged mark made a waiting revert end as landed](bugs/fixed/forged-mark-swallows-a-revert.md)
1. [A fork's change landed after it was force-pushed away](bugs/fixed/fork-change-lands-after-its-source-moved.md)
1. [A fork is not listed if an older build has forgotten its parent's old name](bugs/fixed/fork-of-a-forgotten-name-unlisted.md)
1. [A requested `gc` that kept garbage reported success](bugs/fixed/gc-keeps-garbage.md)
1. [A stale revert landed after a git pull, or a rename](bugs/fixed/git-pull-hides-a-stale-revert.md)
1. [Git said "rejected" of a push that a proxy's other copy had made](bugs/fixed/git-push-refused-as-a-copy.md) (the contract)
1. [The Go client took a gateway's error for a refusal](bugs/fixed/go-client-believes-a-gateway.md)
1. [The Go client's Revoke succeeded without proof](bugs/fixed/go-revoke-hides-unheard-servers.md)
1. [On versitygw, a repository named `.sgwtmp` worked and was never listed](bugs/fixed/hidden-repository-name.md)
1. [A webhook that was added with `--bucket` never got an event](bugs/fixed/hook-made-on-the-bucket.md)
1. [A repository's own hook was never told of its undelete](bugs/fixed/hook-misses-undelete.md)
1. [Each copy of an unlabelled push that moves no ref makes an event](bugs/fixed/idle-push-makes-two-events.md)
1. [The API ignored some bodies, and let a field in another case replace the first](bugs/fixed/ignored-fields.md)
1. [The new checks of import and export failed where nothing was wrong, or left a backup's LFS objects out](bugs/fixed/import-checks-refuse-too-much.md)
1. [An import made a branch that it had left out the default one](bugs/fixed/import-clash-takes-default-branch.md)
1. [`import` succeeded onto a repository that was known to be damaged](bugs/fixed/import-onto-damage.md)
1. [An import said that all was there, though an LFS object was known to be damaged](bugs/fixed/import-passes-damaged-lfs.md)
1. [An import can stay below the positions of the log that it came from](bugs/fixed/import-stays-below-old-positions.md)
1. [An import made a branch that did not exist the default of a live repository](bugs/fixed/import-unborn-head.md)
1. [JGit's push through `/only/agent/4%2F` was shown `agent/42`](bugs/fixed/jgit-loses-a-views-slash.md)
1. [A key's repeat can get another answer after four kinds of refusal](bugs/fixed/key-forgets-some-refusals.md) (the contract)
1. [A server that started from a checkpoint remembered a key that the others had forgotten](bugs/fixed/keys-of-a-stack-forgotten-apart.md)
1. [`-o dry_run` really landed](bugs/fixed/landing-option-misread.md)
1. [A writer could have another's change called landed](bugs/fixed/landing-record-forged.md)
1. [The record of landings had gaps, and a false refusal](bugs/fixed/landing-record-had-gaps.md)
1. [A squash or a rebase that no row told of landed again](bugs/fixed/landing-without-a-record-lands-again.md)
1. [A late copy brought back a cancelled landing](bugs/fixed/late-copy-revives-cancelled-landing.md)
1. [A late merge from a fork's branch lands what that has gained since](bugs/fixed/late-merge-from-a-fork.md) (the contract)
1. [A late merge landed a ref that had taken its source's name](bugs/fixed/late-merge-lands-a-newer-namesake.md)
1. [A late merge landed what its source had gained since](bugs/fixed/late-merge-lands-later-commits.md)
1. [A late success with no position replaces a newer pending](bugs/fixed/late-success-ends-a-second-run.md)
1. [A late success replaced a later failure](bugs/fixed/late-success-overrides-a-failure.md)
1. [LFS links lacked a proxy's prefix](bugs/fixed/lfs-links-lack-the-proxys-prefix.md)
1. [A mirror left LFS objects that a checkout finds](bugs/fixed/lfs-of-alternates-and-wrong-sizes.md)
1. [A mirror took one LFS request's status for another's](bugs/fixed/lfs-status-of-another-request.md)
1. [The Go client said `over_limit` of a commit that was made](bugs/fixed/limit-refuses-a-copy.md)
1. [A log that has skipped to 2⁴⁸ shares positions with its imported copy](bugs/fixed/log-at-the-limit-shares-positions.md)
1. [A lost file of the audit trail left no sign](bugs/fixed/lost-audit-file-is-silent.md)
1. [The list of forks leaves out one whose index is lost](bugs/fixed/lost-fork-is-not-listed.md)
1. [`repo list` omits a repository whose index is lost](bugs/fixed/lost-index-is-not-listed.md)
1. [`verify` said that a fork had lost a pin that it still had](bugs/fixed/marked-membership-called-lost.md)
1. [A comparison said that a change may land on a branch that takes only its queue's](bugs/fixed/may-land-ignores-the-queue.md)
1. [A late merge landed a source that was made or deleted after its position](bugs/fixed/merge-lands-another-source.md)
1. [Among over a million unfolded packs, acknowledged commits were not found](bugs/fixed/million-unfolded-packs.md)
1. [A mirror said that the source lacked an LFS object that the target had refused](bugs/fixed/mirror-blames-the-source-for-a-refused-lfs-object.md)
1. [A `.lfsconfig` that names another server gave status 3 for good](bugs/fixed/mirror-fails-on-lfsconfig.md)
1. [A mirror garbled a default branch whose name is not UTF-8](bugs/fixed/mirror-garbles-a-default-branch.md)
1. [A mirror moved a queued branch to a commit that nobody had tested](bugs/fixed/mirror-passes-the-queue.md)
1. [`mirror --push` takes a gateway's page for a stored LFS object](bugs/fixed/mirror-push-believes-a-gateways-page.md)
1. [`git push --mirror` landed a stored ref named `refs/for/main`](bugs/fixed/mirror-push-lands.md)
1. [`git push --mirror` lands a new ref `refs/for/main`](bugs/fixed/mirror-push-of-a-new-ref-lands.md) (the contract)
1. [A mirror took another folder than Git, itself, or patterns that match nothing](bugs/fixed/mirror-takes-wrong-arguments.md)
1. [A mistyped collection on the backup ended the copying](bugs/fixed/mistyped-gc-ends-the-backup.md)
1. [After a move, the ninth squash of one author and second could land again](bugs/fixed/moved-repository-forgets-the-ninth-squash.md)
1. [After a move, a source that had merged a landed change brought it back](bugs/fixed/moved-repository-relands-a-merged-in-change.md)
1. [After a move, a source with one more commit brought a reverted change back](bugs/fixed/moved-repository-relands-a-reverted-change.md)
1. [A state's needs left out the tables of an erased fork](bugs/fixed/needs-omit-an-erased-forks-tables.md)
1. [`gc` of a new repository failed while it was being cloned](bugs/fixed/new-repository-held-back.md)
1. [A server that lacked a new secret dropped the waiting landings of its tokens](bugs/fixed/new-secrets-landing-dropped.md)
1. [In a rolling upgrade, a fork was acknowledged without one of its parent's records](bugs/fixed/old-servers-fork-lacks-a-record.md)
1. [One flipped bit in one pack's index made a rescue export nothing](bugs/fixed/one-bit-empties-the-rescue.md)
1. [With a caller's own position, a repeated merge landed a fork's later commits](bugs/fixed/own-since-loses-the-forks-check.md)
1. [A folder's next page was empty after a deletion, and a short prefix listed every ref](bugs/fixed/pages-and-prefixes.md)
1. [Pages skipped the files of a tree that was out of order](bugs/fixed/pages-of-unsorted-trees.md)
1. [A parent's `verify` passed over a lost LFS object that its fork needed](bugs/fixed/parent-verify-misses-a-forks-lfs.md)
1. [Another derived file's bytes were read as good](bugs/fixed/part-of-another-derived-file.md)
1. [Part of another pack's index, at the same offset, hid objects](bugs/fixed/part-of-another-index.md)
1. [Every pass failed on a healthy bucket after renames that returned to a name](bugs/fixed/pass-fails-after-renames.md)
1. [A pass did not report the source's loss of a file that the copy had](bugs/fixed/pass-misses-a-loss-that-it-has-copied.md)
1. [A pass succeeds though the copy has lost a file](bugs/fixed/pass-misses-the-copys-loss.md)
1. [A patch could join two lines, or overwrite a file that it did not match](bugs/fixed/patch-joins-lines.md)
1. [A patch with no prefixes committed `src/new.py` as `new.py`](bugs/fixed/path-in-another-spelling.md)
1. [Asking about a change under test replaced it](bugs/fixed/poll-replaces-a-change-under-test.md)
1. [With --own-connections, right pushes by JGit and go-git were refused](bugs/fixed/position-on-another-connection.md)
1. [A restore from the backup took a log beyond the backup's positions](bugs/fixed/positions-go-back-on-a-copy.md)
1. [A purge blamed a fork that did not exist](bugs/fixed/purge-blames-a-missing-fork.md)
1. [After a purge, an earlier listing answered 503 for good](bugs/fixed/purge-breaks-earlier-listings.md)
1. [A `--push` that has lost its work folder does not know what it had copied](bugs/fixed/push-mirror-has-no-record.md)
1. [`mirror --push` left a ref alone after it had been repaired](bugs/fixed/push-mirror-stays-stuck-after-a-repair.md)
1. [A push could miss an object in its own pack, when the disk gave another pack's index](bugs/fixed/push-reads-another-packs-index.md)
1. [A push that moves no ref applied twice](bugs/fixed/push-that-moves-no-ref-applies-twice.md)
1. [An undo of a waiting change was called landed](bugs/fixed/queued-undo-is-called-landed.md)
1. [A patch that raced other commits copied a stale file](bugs/fixed/racing-patch-copies-a-stale-file.md)
1. [A range of a damaged LFS object was served](bugs/fixed/range-of-a-damaged-lfs-object.md)
1. [A store that mishandled a range of the index was not refused](bugs/fixed/ranges-of-the-index.md)
1. [After a recovery, `mirror --push` undid a rollback on the other host](bugs/fixed/recovery-undoes-a-rollback.md)
1. [Behind a redirect, the commands and the Go client reported changes that were never sent](bugs/fixed/redirect-acknowledges.md)
1. [Two clients were sent a 307 that they cannot follow](bugs/fixed/redirect-for-clients-that-cannot-follow.md)
1. [A ref's name that is not UTF-8 was silently changed](bugs/fixed/ref-name-not-utf8.md)
1. [The limit on refs was judged by a count that was out of date](bugs/fixed/refs-counted-too-early.md)
1. [`mirror --push` counted an LFS upload that got 422 as sent](bugs/fixed/refused-lfs-upload-counts-as-sent.md)
1. [A rehearsal posted to the real webhooks](bugs/fixed/rehearsal-posts-to-real-webhooks.md)
1. [`kedge repair` failed for an LFS object that was another repository's, or had been uploaded again](bugs/fixed/repair-fails-for-other-lfs.md)
1. [`kedge repair` said that a file was missing which it had just put back](bugs/fixed/repair-fails-on-a-late-report.md)
1. [`kedge repair` stopped at damage that it had just mended](bugs/fixed/repair-fails-on-mended-damage.md)
1. [`kedge repair` found nothing in a copy of a folder store, if the name had a capital or a leading dot](bugs/fixed/repair-from-folder-copy.md)
1. [`repair` forgot an LFS object that was lost with its table](bugs/fixed/repair-hides-an-lfs-loss.md)
1. [`kedge repair` of a parent succeeded while an LFS object that only a fork points to was lost](bugs/fixed/repair-misses-a-forks-lfs.md)
1. [`kedge repair` succeeded while an LFS object of a repository that can be undeleted was lost](bugs/fixed/repair-misses-deleted-lfs.md)
1. [A repair of the copy wrote to its log, and every later pass blamed the source](bugs/fixed/repair-of-a-copy-ends-the-backup.md)
1. [`kedge repair` of a parent succeeded while a second fork's pack in one record was damaged](bugs/fixed/repair-skips-a-second-pack.md)
1. [`repair` succeeded while `verify` failed on a derived file](bugs/fixed/repair-skips-derived-files.md)
1. [`kedge repair` succeeded while an LFS object was listed and could not be read](bugs/fixed/repair-skips-listed-lfs.md)
1. [`kedge repair` of a parent succeeded while a file that only its forks use was damaged](bugs/fixed/repair-skips-what-forks-hold.md)
1. [`kedge repair` succeeded while an LFS object was still lost](bugs/fixed/repair-succeeds-without-lfs.md)
1. [A repeated squash or rebase could double lines in any file](bugs/fixed/repeat-doubles-a-plain-file.md)
1. [A rebase that was pushed again landed again](bugs/fixed/repeated-rebase-lands-again.md)
1. [A repeated restore undid a new default branch](bugs/fixed/repeated-restore-undoes-a-new-default-branch.md)
1. [A squash or a rebase that was pushed again landed twice in a `merge=union` file](bugs/fixed/repeated-squash-doubles-a-line.md)
1. [A repeated `git push -o wait` set the queue back, and denied that it had landed](bugs/fixed/repeated-wait-sets-the-queue-back.md)
1. [A mirror of `'*'` took a repository back from the mirror that had replaced it](bugs/fixed/replaced-mirror-takes-back.md)
1. [A landing that was posted again was called rejected, though it had landed](bugs/fixed/reposted-landing-called-rejected.md)
1. [A rescue takes the refs of a restore that was refused](bugs/fixed/rescue-adopts-a-refused-restore.md)
1. [A rescue can give a ref the value of a refused push](bugs/fixed/rescue-guesses-a-ref.md)
1. [A rescue of a fork that had lost its first record found no objects](bugs/fixed/rescue-of-a-fork-finds-nothing.md)
1. [A second restore drops later work if the first had nothing to do](bugs/fixed/restore-after-a-needless-one-drops-work.md)
1. [An interrupted `kedge repo restore` advised a second run, which undid the first](bugs/fixed/restore-again-undoes-it.md)
1. [A restore from a rehearsal takes a log beyond the backup's positions](bugs/fixed/restore-from-a-rehearsal-passes-the-copy.md)
1. [`kedge repo restore` of a ref under `refs/for/` landed its commit](bugs/fixed/restore-lands.md)
1. [A read that began after a restore was served from the abandoned log](bugs/fixed/restore-missed.md)
1. [An LFS upload to a living repository stayed hidden](bugs/fixed/reupload-stays-hidden.md)
1. [Under a reused name, readers lost LFS objects to which a change had pointed](bugs/fixed/reused-name-hides-pointed-objects.md)
1. [After a restore, the revert of a merge removed other people's work](bugs/fixed/revert-after-a-restore-undoes-others-work.md)
1. [A reverted landing conflicted in an ordinary file](bugs/fixed/reverted-plain-file-conflicts.md)
1. [A revocation counted as confirmed by a server that had not been told](bugs/fixed/revocation-omits-absent-servers.md)
1. [A second `kedge repo restore` puts the bad commit back](bugs/fixed/second-restore-undoes-the-first.md)
1. [A second take-back used the positions of the first](bugs/fixed/second-take-back-reuses-positions.md)
1. [Servers started on stores that the check rejects](bugs/fixed/server-starts-on-unfit-store.md)
1. [A clone that was cut by date or by a ref could not be deepened](bugs/fixed/shallow-commit-never-sent.md)
1. [`--shallow-since` of the epoch brought no history](bugs/fixed/shallow-since-epoch.md)
1. [A refused push's copy applied if its label was shared](bugs/fixed/shared-label-hides-a-refusal.md)
1. [A first push is no creation after an undelete under a used name](bugs/fixed/shifted-past-loses-its-creation.md)
1. [The start of a record of the commit graph passed for all of it](bugs/fixed/shorter-record-of-another-layer.md)
1. [Collection broke a clone that outlasted the retention window](bugs/fixed/slow-clone-collected.md)
1. [`kedge clone --sparse` left out a folder that Git checks out in another case](bugs/fixed/sparse-clone-ignores-ignorecase.md)
1. [A waiting revert outlived a revert that Git had made](bugs/fixed/stale-revert-outlives-a-revert-made-with-git.md)
1. [A waiting revert took out a change that had been brought back](bugs/fixed/stale-revert-undoes-a-reapplied-change.md)
1. [A retry whose body stalled made the clients call a commit refused](bugs/fixed/stalled-retry-called-refused.md)
1. [A token's view that ended in a star showed only the default branch](bugs/fixed/star-in-a-tokens-view.md)
1. [A setting that is changed in a stopped cluster takes a position of the lost log](bugs/fixed/stopped-cluster-reuses-a-position.md)
1. [Through a view's URL, a submodule got its parent's files](bugs/fixed/submodule-through-view.md)
1. [Through a view's URL, a submodule `../lib` gets its parent](bugs/fixed/submodule-without-suffix.md)
1. [After a move, `take-back` left out the LFS objects](bugs/fixed/take-back-skips-lfs-after-a-move.md)
1. [A landing garbled a commit in Latin-1, and two files were listed under one name](bugs/fixed/text-that-is-not-utf8.md)
1. [A second undelete emptied the list of forks](bugs/fixed/twice-undeleted-parent-lists-no-forks.md)
1. [One fix, committed to two branches within a second, kept them from being merged](bugs/fixed/twin-api-commits-block-a-merge.md)
1. [Calls no longer shared connections with the pings and checks that guarded them](bugs/fixed/two-pools-of-connections.md)
1. [In format 4, an upload that was cut off can hide a lost LFS object](bugs/fixed/uncounted-lfs-key-hides-a-loss.md)
1. [A second undelete hid the loss of an LFS object](bugs/fixed/undelete-forgets-lost-lfs.md)
1. [The guards against repeats do not see events from before an undelete](bugs/fixed/undelete-hides-earlier-events.md)
1. [On a copy, a repository that was undeleted under a new name lost its past](bugs/fixed/undelete-on-a-copy-hides-its-past.md)
1. [An undelete after a move took a log beyond its backup](bugs/fixed/undelete-passes-the-copy.md)
1. [A fork that was put back, deleted and undeleted was called damaged](bugs/fixed/undeleted-fork-names-lost-files.md)
1. [Undoing a restore left the wrong default branch](bugs/fixed/undoing-a-restore-loses-default-branch.md)
1. [`verify` and `repair` passed the lost pin of a deletion that had been undone](bugs/fixed/undone-deletions-pin-unchecked.md)
1. [In a `merge=union` file, a repeated landing could be misjudged](bugs/fixed/union-misjudges-a-repeat.md)
1. [`git push --prune`, `--mirror` and `:` said that all was done, and skipped refs](bugs/fixed/unlisted-refs-skipped.md)
1. [The loss of an LFS object that nothing used failed every pass](bugs/fixed/unused-lfs-loss-fails-every-pass.md)
1. [An edit through an older server failed every later pass](bugs/fixed/upgrade-stalls-the-backup.md)
1. [After the upgrade, an amended change was taken for the one that had landed](bugs/fixed/upgrade-swallows-an-amended-change.md)
1. [`kedge usage` listed a repository that had never existed](bugs/fixed/usage-lists-claimed-names.md)
1. [`verify` goes on failing after a lost LFS object has been uploaded again](bugs/fixed/verify-after-lfs-upload-again.md)
1. [`verify` could call a right commit graph damaged](bugs/fixed/verify-false-graph-damage.md)
1. [`verify` passed over what an undelete needs](bugs/fixed/verify-misses-earlier-deletions.md)
1. [`verify` misses an LFS object of format 4 that is lost with its note](bugs/fixed/verify-misses-format-4-lfs.md)
1. [`verify` called a repository sound that had lost an LFS object](bugs/fixed/verify-misses-lost-lfs.md)
1. [`verify` took the purge of a deleted repository for a loss of its LFS objects](bugs/fixed/verify-overtaken-by-purge.md)
1. [The loss of a withheld LFS object was called sound](bugs/fixed/verify-passes-a-lost-lfs-object-of-a-dropped-value.md)
1. [`verify` passed a damaged record whose bytes the index still had](bugs/fixed/verify-skips-kept-record.md)
1. [`verify` of a parent skipped the files that only its forks needed](bugs/fixed/verify-skips-what-forks-need.md)
1. [One refused push made `verify` call a lost repository sound](bugs/fixed/verify-sound-after-refused-push.md)
1. [`verify` called a fork sound whose inherited ref table was lost](bugs/fixed/verify-young-fork.md)
1. [A view hid an agent's own waiting landing](bugs/fixed/view-hides-own-landing.md)
1. [Under a view with `|` or `{`, Git said "rejected" of a push that was made](bugs/fixed/view-loses-its-label.md)
1. [A view in a URL lost its last slash, and showed other agents' branches](bugs/fixed/view-loses-its-slash.md)
1. [A landing on a branch whose name is not UTF-8 could not be named](bugs/fixed/wait-on-a-branch-not-in-utf8-is-unnamed.md)
1. [A landing that had waited was dated before its parents](bugs/fixed/waiting-landing-is-backdated.md)
1. [A waiting revert landed though a part of its change had come back, or was dropped early](bugs/fixed/waiting-revert-is-judged-otherwise-than-documented.md)
1. [A revert with nothing to undo waited for ever](bugs/fixed/waiting-revert-of-nothing.md)
1. [A squash that waited let a later landing point to an LFS object that was not there](bugs/fixed/waiting-squash-stores-unchecked-pointers.md)
1. [A warm server took a record that the index still had for lost](bugs/fixed/warm-server-and-a-record-in-the-index.md)

#### Security

1. [Any writer could stop a branch's landings with one ref](bugs/fixed/a-ref-blocks-waiting-landings.md)
1. [An administrator could make a protected branch beside a writer's origin/NAME](bugs/fixed/administrator-branches-behind-an-alias.md)
1. [A repository's administrator could waive a check that protects the server](bugs/fixed/admit-expansion.md)
1. [A writer could plant origin/NAME before its branch, or HEAD before a protection](bugs/fixed/alias-made-before-its-protection.md)
1. [A mirror that kept following never withheld what its source had dropped](bugs/fixed/busy-mirror-serves-dropped-values-for-good.md)
1. [A change that is on its way to the log applies though its token has been revoked](bugs/fixed/change-outruns-a-revocation.md)
1. [Access was checked when a request arrived, and acted on later](bugs/fixed/checked-early-used-late.md)
1. [A path with `..` took the Go client to another repository](bugs/fixed/client-path-leaves-repository.md)
1. [A revocation that was sent to a mistyped bucket was confirmed](bugs/fixed/command-succeeds-on-an-empty-bucket.md)
1. [A read in the console was logged as nobody's, or as another's](bugs/fixed/console-read-is-logged-as-nobodys.md)
1. [The copy of a bucket kept a purged secret in the files of an erased fork](bugs/fixed/copy-keeps-an-erased-forks-secret.md)
1. [A mirror published a private history that had left its log, and not its packs](bugs/fixed/copy-publishes-uncollected-history.md)
1. [A server with a damaged disk forgot revocations in a restore of the bucket](bugs/fixed/damaged-list-forgets-revocations.md)
1. [One damaged spot on a disk still made a running server forget revocations](bugs/fixed/damaged-root-forgets-revocations.md)
1. [A writer could take the default branch from a protected main](bugs/fixed/default-branch-late.md)
1. [What a mirror had dropped was readable after an undelete, and its LFS objects always were](bugs/fixed/dropped-values-are-not-all-withheld.md)
1. [What a mirror's source had removed stayed readable for good](bugs/fixed/dropped-values-stay-readable.md)
1. [A ref that had a protected ref's short name before the protection was still taken for it](bugs/fixed/earlier-namesake.md)
1. [A fork from before the collection serves the LFS objects of a dropped value](bugs/fixed/early-fork-serves-a-dropped-lfs-object.md)
1. [An empty flag was taken for an absent one](bugs/fixed/empty-flag-means-everything.md)
1. [An empty list allowed everything](bugs/fixed/empty-list.md)
1. [A former name gets no ban once it has been erased](bugs/fixed/erased-former-name-gets-no-ban.md)
1. [An escaped letter took a stranger past HAProxy to the metrics](bugs/fixed/escaped-path-passes-proxy.md)
1. [A restarted follower brought back a repository that was deleted after its cut-over](bugs/fixed/finished-mirror-revives-repository.md)
1. [A follower could put a secret into the copy after it had carried the purge](bugs/fixed/follower-upload-outlasts-a-purge.md)
1. [A fork or an undelete gave a name its purged LFS object again](bugs/fixed/fork-brings-back-a-purged-lfs-object.md)
1. [A fork gave a name an object that it had banned](bugs/fixed/fork-brings-back-purged-object.md)
1. [A writer's fork left its bans on a free name](bugs/fixed/fork-leaves-bans-on-a-name.md)
1. [A copy of a suspended owner's repository appeared after the suspension was confirmed](bugs/fixed/fork-outlives-a-confirmed-suspension.md)
1. [A restore during a fork removed the key that says how far the fork sees](bugs/fixed/forked-key-removed.md)
1. [`kedge repo gc` succeeded, and kept garbage that a push or a rival had saved meanwhile](bugs/fixed/gc-outrun-by-a-push.md)
1. [`kedge repo gc` succeeded, and kept what a deleted repository should have lost](bugs/fixed/gc-silent-about-deleted.md)
1. [The runbook for a committed secret ended with status 0, and the secret was still served](bugs/fixed/gc-succeeds-with-secret-kept.md)
1. [The byte 0xff hid a hostile submodule from the check](bugs/fixed/gitmodules-ff.md)
1. [A stranger could end a server with two messages to its gossip port](bugs/fixed/gossip-echo-kills.md)
1. [The sweep passed over repositories that still had something to withhold](bugs/fixed/idle-fork-serves-a-dropped-lfs-object.md)
1. [Given a folder that is no repository, an import published the one around it](bugs/fixed/import-enclosing-repo.md)
1. [The import of a local clone uploaded LFS objects that none of its refs reach](bugs/fixed/import-of-a-local-clone-uploads-private-lfs.md)
1. [An import uploaded the private LFS objects of an alternate](bugs/fixed/import-publishes-lfs-of-an-alternate.md)
1. [A missing value was read as no limit, and a key that could not be read was dropped](bugs/fixed/input-that-was-ignored.md)
1. [A copy kept a purged secret in what a killed copier was writing](bugs/fixed/killed-copier-keeps-a-purged-secret.md)
1. [A landing moved a branch that had a protected tag's name](bugs/fixed/landing-on-a-namesake.md)
1. [A waiting landing outlived the secret that signed its token](bugs/fixed/landing-outlives-its-secret.md)
1. [A large squash published the history that it left out](bugs/fixed/large-squash-publishes-history.md)
1. [A late success outranked another reporter's failure](bugs/fixed/late-check-copy-hides-a-failure.md)
1. [After a restore, a late success replaced a newer failure](bugs/fixed/late-check-crosses-a-restore.md)
1. [Owners' hooks, cancellations and limits took no position](bugs/fixed/late-command-undoes-newer-change.md)
1. [A late undelete, fork or creation brought back a repository that had been deleted](bugs/fixed/late-creations.md)
1. [A late fork took the next repository of its parent's name](bugs/fixed/late-fork-takes-the-successor.md)
1. [A late resumption ended a cluster's first suspension](bugs/fixed/late-resume-ends-the-first-suspension.md)
1. [At level 8, a deleted repository's LFS uploads reached its successor](bugs/fixed/level-8-gave-stale-uploads-away.md)
1. [The LFS uploads of a push went on after its repository was deleted](bugs/fixed/lfs-push-outlives-repository.md)
1. [A redirected LFS transfer gave the caller's token to another host](bugs/fixed/lfs-redirect-carries-the-token.md)
1. [A live log in the console went on after sign-out](bugs/fixed/live-log-outlasts-sign-out.md)
1. [A lost file named a fork's hidden parent to the fork's readers](bugs/fixed/loss-names-the-parent.md)
1. [After a merge, `kedge repo gc` again left a secret in a fork that had inherited it](bugs/fixed/merge-hides-forks-garbage.md)
1. [`kedge token` printed a token for every repository when it was asked for a narrow one](bugs/fixed/mint-wider-than-asked.md)
1. [A move to another cluster lifted a suspension](bugs/fixed/mirror-lifts-a-suspension.md)
1. [A mirror of some refs sent a history to a stranger, and took its own source for one](bugs/fixed/mirror-misjudges-a-stranger.md)
1. [The mirror's push option lifted the protections of refs that it did not cover](bugs/fixed/mirror-option-lifts-other-protections.md)
1. [A mirror published private history that had expired at its source](bugs/fixed/mirror-publishes-a-shed-history.md)
1. [A mirror published a private repository whose name a public one had taken](bugs/fixed/mirror-publishes-deleted-repository.md)
1. [A mirror with `--except` published refs that its source never showed](bugs/fixed/mirror-with-except-publishes-private-refs.md)
1. [After a move to a copy, a purge of a mistyped name succeeded](bugs/fixed/mistyped-purge-succeeds-after-a-move.md)
1. [A move, or an export and an import, dropped bans and lifetimes](bugs/fixed/move-drops-bans.md)
1. [A move kept a purged secret in the copy of a repository that its source had deleted](bugs/fixed/move-keeps-purged-secret.md)
1. [A move kept a purged secret in the copy of a fork that its source had forgotten](bugs/fixed/move-keeps-secret-of-a-forgotten-fork.md)
1. [A move can keep a purged secret in the copy of a forgotten fork](bugs/fixed/move-misses-a-purge-outside-its-pattern.md)
1. [A public repository that is deleted during a move is public on the new cluster](bugs/fixed/move-publishes-a-deleted-repo.md)
1. [A token with an id such as `token:7` could not be revoked by that id](bugs/fixed/odd-id-cannot-be-revoked.md)
1. [A move from a release of format 6 drops its bans](bugs/fixed/old-release-lists-no-bans.md)
1. [After an older index was put back, a revoked token worked, and a fork read private LFS objects](bugs/fixed/older-index-opens-doors.md)
1. [One repository decided the bytes of another's answers](bugs/fixed/other-tenants-bytes.md)
1. [An LFS upload that a purge overtook left the secret in the bucket](bugs/fixed/overtaken-upload-outlives-a-purge.md)
1. [A server that was paused for an hour counted as dead](bugs/fixed/paused-server-counts-as-dead.md)
1. [A planted tag origin/NAME passed for a release](bugs/fixed/planted-tag-freezes-a-branch.md)
1. [Any writer could move a protected tag to a descendant](bugs/fixed/protected-tag-moved.md)
1. [`git pull` took a writer's branch `refs/heads/release` for the protected `release`](bugs/fixed/pull-takes-a-planted-full-name.md)
1. [After a recovery, a purge left the secret in the lost log's files](bugs/fixed/purge-after-recovery-keeps-secret.md)
1. [On a folder store, a purge left the secret in a killed server's temporary file](bugs/fixed/purge-leaves-a-secret-in-a-folder-store.md)
1. [A purge succeeded, and left the LFS object of an erased repository](bugs/fixed/purge-leaves-an-erased-repositorys-lfs-object.md)
1. [A purge succeeded and left an LFS object, and an import dropped bans](bugs/fixed/purge-leaves-the-object-of-an-odd-pointer.md)
1. [A purge passed over an old, unlisted fork whose index was lost](bugs/fixed/purge-misses-an-old-fork-without-an-index.md)
1. [A purge misses an old fork once history has been rewritten](bugs/fixed/purge-misses-forks-after-a-rewrite.md)
1. [A purge missed renamed repositories, and the forks from before a rename](bugs/fixed/purge-misses-renames.md)
1. [What format 4 had undeleted could never be purged](bugs/fixed/purge-never-ends-after-an-old-undelete.md)
1. [A purge of an id with the other hash said "Purged"](bugs/fixed/purge-of-the-other-hash-succeeds.md)
1. [A purge passed over a damaged old fork in silence](bugs/fixed/purge-passes-over-a-damaged-old-fork.md)
1. [A purge left the secret in the files of a fork that had been given up](bugs/fixed/purge-skips-a-fork-begun-again.md)
1. [A mirror's advice published a purged secret](bugs/fixed/purge-then-publish-stops-the-mirror.md)
1. [A late write can leave a purged pack in the bucket's copy](bugs/fixed/purged-pack-stays-in-the-copy.md)
1. [A landing that waited for its turn was applied after its token's key had been removed](bugs/fixed/queued-landing-outlives-key.md)
1. [A lifetime in quotes made a token that lasted for centuries](bugs/fixed/quoted-lifetime-lasts-centuries.md)
1. [A slow reader could keep a secret from being purged](bugs/fixed/reader-delays-purge.md)
1. [A rebuilt table of LFS objects shows an upload to which another subject had pointed](bugs/fixed/rebuilt-lfs-table-confirms-an-upload.md)
1. [A rebuilt table of LFS objects shows an upload that was never logged](bugs/fixed/rebuilt-lfs-table-shows-an-unlogged-upload.md)
1. [An administrator's refused push showed a withheld LFS object to all readers](bugs/fixed/refused-push-publishes-a-withheld-lfs-object.md)
1. [A token whose key had been removed went on working in the requests that it held open](bugs/fixed/removed-key-keeps-working.md)
1. [A sweep deleted a stop of LFS uploads that had just been renewed](bugs/fixed/renewed-stop-swept.md)
1. [A repair showed a withheld LFS object to readers](bugs/fixed/repair-shows-a-withheld-lfs-object.md)
1. [A second purge exited 0 where the first had warned](bugs/fixed/repeated-purge-drops-its-warning.md)
1. [Calls between servers could be recorded and replayed](bugs/fixed/replayed-call.md)
1. [After a lost manifest, a rescue exported the branches of an earlier repository of the name](bugs/fixed/rescue-exports-a-predecessors-branches.md)
1. [A rescue takes a deleted repository's ref table for its own](bugs/fixed/rescue-takes-a-predecessors-table.md)
1. [A resumed import succeeded with its purge half done](bugs/fixed/resumed-import-skips-its-purge.md)
1. [A revoked token worked again after the whole bucket was put back](bugs/fixed/revocation-lost-with-bucket.md) (outside the model)
1. [A revocation was confirmed and did nothing, and an early token could not be revoked](bugs/fixed/revocation-that-did-nothing.md)
1. [`kedge token revoke` said "Revoked" of a token with something before it](bugs/fixed/revoke-takes-pasted-token-for-id.md)
1. [Some tokens of a revoked subject worked again later](bugs/fixed/revoked-subject-works-again.md)
1. [A token for `refs/for/main` could land on `maintenance`](bugs/fixed/right-to-land-covers-other-branches.md)
1. [A rollup that is written during a purge keeps the secret](bugs/fixed/rollup-lands-after-a-purge.md)
1. [Root gave a folder store's owner a file that it had not made](bugs/fixed/root-gives-away-through-links.md)
1. [A copy of a copy kept the purged secret of an erased fork](bugs/fixed/second-copy-keeps-an-erased-forks-secret.md)
1. [`kedge repo gc` left a secret in a fork that had inherited it](bugs/fixed/secret-stays-in-fork.md)
1. [A tag could take the place of a protected branch](bugs/fixed/shadowed-branch.md)
1. [A mirror published the slices of a killed pass](bugs/fixed/slices-publish-a-shed-history.md)
1. [A server whose clock was slow admitted a token that had expired](bugs/fixed/slow-clock-admits-an-expired-token.md)
1. [Four small leaks: the cluster's report, `crit`, a ref's controls, and the trail's request ids](bugs/fixed/small-leaks-of-tokens-and-text.md)
1. [An LFS upload that was meant for a deleted repository could still be shown to its successor](bugs/fixed/stale-lfs-upload-passes-for-a-repair.md)
1. [A token that an older build had narrowed to the view `refs*` listed more than its parent](bugs/fixed/star-widens-an-older-token.md)
1. [A repository that often fell quiet was never collected](bugs/fixed/steady-mirror-is-never-collected.md)
1. [A revocation was confirmed as soon as a dead server was called stopped](bugs/fixed/stopped-server-confirms-a-revocation-too-soon.md)
1. [One token could pile up stops of LFS uploads, which each of its batches then listed](bugs/fixed/stops-pile-up.md)
1. [`--push --only` sent a history to a stranger whose HEAD was unborn](bugs/fixed/stranger-with-no-default-branch.md)
1. [A subject that was read with a byte-order mark was not revoked](bugs/fixed/subject-with-a-bom-is-not-revoked.md)
1. [Whoever knew an LFS object's id could read an upload that was meant for a deleted repository](bugs/fixed/successor-reads-a-stale-lfs-upload.md)
1. [A change that waited to land from a suspended owner's fork landed](bugs/fixed/suspended-forks-change-still-lands.md)
1. [A suspended tenant could delete its owner's webhooks](bugs/fixed/suspended-tenant-deletes-its-hooks.md)
1. [An undelete gives a name an object that it bans](bugs/fixed/undelete-brings-back-purged-object.md)
1. [In an upgrade, a running old server was taken for dead](bugs/fixed/upgrade-forgets-running-old-servers.md)
1. [Others could read an LFS object that was uploaded to a free name](bugs/fixed/upload-to-a-free-name-is-read-by-others.md)
1. [An LFS object that was uploaded to a free name went to whoever created it](bugs/fixed/upload-to-a-free-name.md)
1. [A waiting landing brought back what a force-push had removed](bugs/fixed/waiting-landing-undoes-force-push.md)
1. [A writer could make `refs/tags/HEAD` and `refs/heads/origin/main`](bugs/fixed/writer-takes-a-clones-name-for-main.md)
1. [A writer shed a repository's protections by taking its name once it was deleted](bugs/fixed/writer-takes-a-deleted-name.md)

#### Crash or hang

1. [A few small requests took a server past 6 GB](bugs/fixed/answers-fill-memory.md)
1. [After a brief outage, requests waited a minute for each other's memory](bugs/fixed/backlog-jams-memory.md)
1. [Slow readers of an earlier position's bundle filled a server's memory](bugs/fixed/bundles-of-many-refs.md)
1. [Hundreds of large API commits at once were served one at a time](bugs/fixed/burst-of-large-commits.md)
1. [A mapped file that was cut short ended the process](bugs/fixed/cache-cut.md)
1. [For minutes after a large import, each sparse checkout read every tree](bugs/fixed/checkouts-after-an-import.md)
1. [A checkpoint that could not be read was awaited for ever](bugs/fixed/checkpoint-awaited-for-ever.md)
1. [The copier panicked on a fork of format 4](bugs/fixed/copier-panics-on-a-fork-of-format-4.md)
1. [While folds failed, pushes were taken until the memory was gone](bugs/fixed/failing-folds-fill-memory.md)
1. [`--follow` waited for ever for a landing that was dropped as it began](bugs/fixed/follow-misses-a-drop-at-once.md)
1. [A fork could wait for its parent's checkpoint without a bound](bugs/fixed/fork-waits-without-bound.md)
1. [A primary with a full disk filled the memory of every other server](bugs/fixed/full-disk-fills-peers.md)
1. [The `gc` of a deleted parent of 32,768 forks seemed to hang](bugs/fixed/gc-of-many-forks.md)
1. [A collection that met an outage waited for its own slot for ever](bugs/fixed/gc-waits-for-its-own-slot.md)
1. [A requested `gc` could wait for its turn without a bound](bugs/fixed/gc-waits-without-bound.md)
1. [A small `.gitmodules` took minutes to check](bugs/fixed/gitmodules-burns-cpu.md)
1. [HEAD of a stream never returned](bugs/fixed/head-of-a-stream.md)
1. [Idle repositories kept all their small pushes in memory](bugs/fixed/idle-repos-fill-memory.md)
1. [An import of 2 million distinct tips slowed down without end](bugs/fixed/import-of-many-tips.md)
1. [Idempotency keys of repositories that were held open could exhaust a server](bugs/fixed/keys-fill-memory.md)
1. [A large landing panicked if nothing was left to upload when it was checked again](bugs/fixed/landing-with-nothing-to-upload.md)
1. [One large folder was read again for each of thousands of small ones](bugs/fixed/large-folder-reread.md)
1. [One late look stopped a repository's swaps, and a fleet without peers fell apart](bugs/fixed/late-look-stops-swaps.md)
1. [A panic in a listing would have ended the server, and a peer's frame could take any memory](bugs/fixed/listing-and-peer-had-no-guard.md)
1. [A request that hung left nothing by which to find the cause](bugs/fixed/long-request-says-nothing.md)
1. [One client's large deletions starved another's new branches](bugs/fixed/mass-deletions.md)
1. [One push could hold every replica of its repository for 19 s, in the rule on namesakes](bugs/fixed/namesakes-costly-to-judge.md)
1. [One long entry of a tree was parsed again for each entry of another](bugs/fixed/padded-mode-spins.md)
1. [A padded object cost every later reader memory that nobody counted](bugs/fixed/padded-stream.md)
1. [A panic in one repository's log would have ended every server](bugs/fixed/panic-ends-every-server.md)
1. [A commit of purged content held up its branch](bugs/fixed/purged-content-stalls-landings.md)
1. [A large push waits for a disk that has just stalled](bugs/fixed/push-hangs-on-a-stalled-disk.md)
1. [A writer's own push id made a server spin for ever, and a shared refusal was written to](bugs/fixed/push-id-spins.md)
1. [A push of middling size still waited for a stalled disk](bugs/fixed/push-still-hangs-on-a-stalled-disk.md)
1. [The readers of one pack waited out an outage one after another](bugs/fixed/readers-of-one-pack-wait-out-an-outage-in-turn.md)
1. [Strangers and readers used up others' places, the bucket's bytes, and the disk for uploads](bugs/fixed/readers-take-others-places.md)
1. [A ref with a candidate's name and another value filled the log with refused steps](bugs/fixed/ref-with-a-candidates-name.md)
1. [Tiny restores of large forks took a server past six times its memory](bugs/fixed/restores-fill-memory.md)
1. [With no room for the snapshot pack, a depth-1 clone read the history many times](bugs/fixed/shallow-clone-without-room.md)
1. [One slow read held up all of a branch's landings](bugs/fixed/slow-read-holds-a-branch.md)
1. [A stalled or full disk hung a server, and its peers went on giving it work](bugs/fixed/stalled-disk-hangs-reads.md)
1. [One unanswered request stopped a mirror for good, in silence](bugs/fixed/stalled-source-hangs-mirror.md)
1. [A starting server held every request for minutes if the store answered reads but not swaps](bugs/fixed/starting-server-holds-requests.md)
1. [On a small cache, some steps of upkeep read the same blocks over and over](bugs/fixed/steps-of-upkeep-without-a-loan.md)
1. [One repository could stop the sweep of all, and a requested `gc` could lose its turn](bugs/fixed/sweep-never-ends.md)
1. [One unanswered swap hung forks, limits or the backup](bugs/fixed/unanswered-swap-hangs.md)
1. [On a small cache, gc and large merges did not end](bugs/fixed/upkeep-never-ends-on-a-small-cache.md)
1. [Putting an older index back could stop a repository's upkeep for good](bugs/fixed/upkeep-stuck-after-restore.md)

#### Broken promise

1. [An administrator's push could not bring back a dropped value with an LFS file](bugs/fixed/admin-cannot-push-a-withheld-lfs-value.md)
1. [One agent blocked the view of another's branches, for a token whose view covered both](bugs/fixed/agent-blocks-anothers-view-for-ci.md)
1. [One amended commit could triple a repository](bugs/fixed/amend-multiplies-a-large-file.md)
1. [After a squash was amended and force-pushed, its source could not land again](bugs/fixed/amended-squash-stops-its-source.md)
1. [A link with a NUL in it kept a commit from being archived](bugs/fixed/archive-of-a-link-with-nul.md)
1. [A pass of the backup succeeded though an audit file was harmed before it was copied](bugs/fixed/backup-passes-a-damaged-audit-file.md)
1. [Many refused refs kept a mirror from copying others](bugs/fixed/bad-refs-starve-good-ones.md)
1. [One large damaged LFS object kept the sound ones of its batch from being fetched](bugs/fixed/batch-waits-for-damaged.md)
1. [Blame refused 15 MB of history](bugs/fixed/blame-refuses-small-history.md)
1. [When the store throttles, reads of blocks starve the log](bugs/fixed/blocks-starve-the-log.md)
1. [After a few brief pauses, a paused committer held others' pushes for 4 s](bugs/fixed/brief-pauses-slow-the-failover.md)
1. [A store that briefly holds writes gets pushes refused as an overload](bugs/fixed/brief-write-outage-refuses-pushes.md)
1. [An overloaded server answered the API in plain text, and the commands blamed `--server`](bugs/fixed/busy-is-not-json.md)
1. [While the tail was nearly full, every push read the whole index](bugs/fixed/busy-tail-costs-each-push-a-read.md)
1. [A page of another file's records passed in the cache](bugs/fixed/cache-crc-of-a-clients-records.md)
1. [Damage that came and went stayed in the cache, and no repair found it](bugs/fixed/cache-keeps-passing-damage.md)
1. [A crowded cache could lack the tail of a lost pack](bugs/fixed/cache-lacks-a-packs-tail.md)
1. [A cache that cannot hold the indexes in use refuses requests](bugs/fixed/cache-smaller-than-an-index.md)
1. [No server started on Ceph](bugs/fixed/ceph-if-match.md)
1. [The check of a new connection failed on stores that had worked, and hid a refusal](bugs/fixed/check-of-a-connection-misreads-the-store.md)
1. [`kedge bucket check` passes a store that later forgets its data](bugs/fixed/check-passes-a-store-that-forgets.md) (the contract)
1. [An upgraded server with no clients shut the earlier ones out of repositories](bugs/fixed/checkpoint-shuts-out-earlier-build.md)
1. [After a `take-back`, each purge of a fork stalled and exited 3](bugs/fixed/checkpoint-stalls-after-take-back.md)
1. [The checksums of mapped files were in no budget](bugs/fixed/checksums-in-no-budget.md)
1. [A backup from before a purge could not be restored, even with its history rewritten](bugs/fixed/cleaned-backup-cannot-be-restored.md)
1. [`kedge clone` failed in another user's folder](bugs/fixed/clone-into-anothers-folder.md)
1. [A repository with a million distinct tips could not be cloned](bugs/fixed/clone-of-many-tips.md)
1. [SIGHUP left half a clone](bugs/fixed/clone-outlives-a-hangup.md)
1. [A cold server answered a fetch with a whole clone](bugs/fixed/cold-haves.md)
1. [A collection took a commit that a push had just been shown](bugs/fixed/collected-base-fails-a-push.md)
1. [Collections in quick succession starved a fork](bugs/fixed/collections-starve-a-slow-fork.md)
1. [Commands followed a 307 or 308 of a change](bugs/fixed/command-follows-307.md)
1. [Several commands said nothing of a mistake, or gave advice that failed](bugs/fixed/commands-mislead.md)
1. [A comparison of two repositories with different hashes said "try again shortly"](bugs/fixed/compare-across-hashes-asks-to-retry.md)
1. [A change that conflicted, or failed a search, counted as a withdrawal](bugs/fixed/conflict-counts-as-a-withdrawal.md)
1. [The console shows a commit of `main` as yet to land there](bugs/fixed/console-calls-a-landed-commit-pending.md)
1. [The console hid things that a reviewer needs](bugs/fixed/console-hides-what-a-reviewer-needs.md)
1. [Several pages of the console mislead](bugs/fixed/console-misleads.md)
1. [On a phone, the console hides or clips parts of a page](bugs/fixed/console-on-a-phone.md)
1. [A fetch sent again the files that a commit copied, however large they were](bugs/fixed/copied-files-sent-again.md)
1. [A running copier stood still after a resume](bugs/fixed/copier-stands-still-after-a-resume.md)
1. [The copier gave up on a brief SlowDown](bugs/fixed/copy-gives-up-when-throttled.md)
1. [The copier ignored the region of the copy's profile](bugs/fixed/copy-ignores-profiles-region.md)
1. [A copy of a copy says that it has lost an index which it never had](bugs/fixed/copy-of-a-copy-loses-an-index.md)
1. [A server whose disk refused its copy read the bucket for as long as it was in demand](bugs/fixed/copy-on-a-refusing-disk.md)
1. [The copy deleted a revocation's key that the source had lost](bugs/fixed/copy-prunes-a-lost-revocation.md)
1. [One change that kept timing out stopped a queue](bugs/fixed/costly-rebase-stops-a-queue.md)
1. [A crowd changed its committer every second, and three could take turns for ever](bugs/fixed/crowd-changes-its-committer.md)
1. [A history of many landings could not be paged through the guide's proxies](bugs/fixed/cursor-too-long-for-proxies.md)
1. [One broken LFS download ended an export or a mirror](bugs/fixed/cut-lfs-download-ends-with-one-byte.md)
1. [A server took its own store for another, and broke off a clone](bugs/fixed/cut-off-check-finds-another-store.md)
1. [A damaged LFS object in an alternate stopped an import](bugs/fixed/damaged-alternate-stops-an-import.md)
1. [An empty file in a mirror's cache stopped it for good](bugs/fixed/damaged-cache-stops-a-mirror.md)
1. [A graph that was damaged in the bucket stopped every collection](bugs/fixed/damaged-graph-stops-collection.md)
1. [A clone failed if the disk damaged the index of a pack that had been swept](bugs/fixed/damaged-index-of-swept-pack.md)
1. [With no rollback, a damaged disk can make a server refuse good tokens until it is restarted](bugs/fixed/damaged-revocations-need-a-restart.md)
1. [In an outage of the data alone, a clone took 36 s to fail](bugs/fixed/data-outage-outlasts-15s.md)
1. [One deleted fork kept all the garbage of its parent's generation](bugs/fixed/deleted-fork-keeps-a-generation.md)
1. [A gateway's timeout failed every deletion of many keys](bugs/fixed/deletion-behind-a-gateway.md)
1. [A delta needed more disk than the whole file, if that did not compress](bugs/fixed/delta-holds-a-file-three-times.md)
1. [A server that is far from a fast store can refuse an honest push](bugs/fixed/distant-redirect-refuses-a-push.md)
1. [The documents contradicted each other in eleven places](bugs/fixed/documents-contradict-each-other.md)
1. [A pack was drafted for a caller who had lost its access](bugs/fixed/draft-outlasts-access.md)
1. [A busy server's drain closes, with no answer, requests that it had not yet read](bugs/fixed/drain-drops-unread.md)
1. [SIGTERM failed a running `gc`, `verify` or `sweep`](bugs/fixed/drain-ends-jobs.md)
1. [A drain failed a running `import --replace`](bugs/fixed/drain-fails-a-restore.md)
1. [A fork outlived its lifetime if the store dropped one note](bugs/fixed/dropped-note-keeps-a-fork-alive.md)
1. [A peer said that it had written an earlier build's list of files in use, and had not](bugs/fixed/earlier-builds-list-not-written.md)
1. [An early refusal closed its connection without saying so](bugs/fixed/early-answer-closes-unannounced.md)
1. [Deletions that delete nothing are logged past every limit](bugs/fixed/empty-deletions-pass-limits.md)
1. [An erased repository's LFS object stays in the bucket for a fork that never had it](bugs/fixed/erased-repositorys-lfs-object-is-pinned.md)
1. [When part of the store failed, some requests took 16 to 37 s, and an upload that applied was called failed](bugs/fixed/every-route-in-every-outage.md)
1. [Every server that was in demand copied the large blobs](bugs/fixed/every-server-copies-large-blobs.md)
1. [The store's `ExpiredToken` failed pushes and fetches](bugs/fixed/expired-token-fails-requests.md)
1. [Branches did not expire in a repository that was pushed to seldom but steadily](bugs/fixed/expiry-never-due.md)
1. [`kedge export` said "not found" of a repository whose index was lost](bugs/fixed/export-hides-a-lost-index.md)
1. [The export of a deleted fork dropped its inherited bans](bugs/fixed/export-of-a-deleted-fork-drops-bans.md)
1. [An export that was taken while a candidate existed could not be imported](bugs/fixed/export-with-a-candidate-is-not-imported.md)
1. [An interrupted request began the retention window of an idle repository again](bugs/fixed/failed-read-begins-a-window-again.md)
1. [When a paused committer woke, pushes through other servers could take over a second](bugs/fixed/failover-over-a-second.md)
1. [A fast clock ends tokens early](bugs/fixed/fast-clock-refuses-a-good-token.md)
1. [A janitor cannot delete the refs that it has just fetched by name](bugs/fixed/fetch-frees-only-32-refs-for-deletion.md)
1. [`'*' --finish` left a repository locked that had been deleted at the source](bugs/fixed/finish-leaves-repository-locked.md)
1. [A second `--finish` reported success for refs that were never copied](bugs/fixed/finish-with-other-patterns.md)
1. [A server's first listing of refs could break off](bugs/fixed/first-listing-breaks-off.md)
1. [One flipped bit in the format level stopped the whole backup](bugs/fixed/flipped-level-stops-the-copy.md)
1. [A new copy or mirror waited for a mistyped host for ever](bugs/fixed/follow-waits-for-a-mistyped-host.md)
1. [A following mirror exited if the other host's LFS server was down](bugs/fixed/follower-exits-in-an-lfs-outage.md)
1. [A following mirror exited if its source restarted in the first pass](bugs/fixed/follower-exits-when-its-source-restarts.md)
1. [A mirror suspended an owner that had finished moving](bugs/fixed/follower-suspends-an-owner-that-has-moved.md)
1. [One LFS upload that gets 403 stops `mirror --push` for every ref](bugs/fixed/forbidden-lfs-upload-stops-a-mirror.md)
1. [An idle fork was merged for ever](bugs/fixed/fork-merges-for-ever.md)
1. [A fork takes 29 s to be refused while the store's writes fail](bugs/fixed/fork-outlasts-an-outage.md)
1. [A fork passed its owner's limit of refs](bugs/fixed/fork-passes-the-refs-limit.md)
1. [A busy repository's first fork took over 15 s once writes were 200 ms late](bugs/fixed/fork-waits-for-the-primary.md)
1. [A fork of one branch refused honest landings once its parent was gone](bugs/fixed/fork-without-its-parent-refuses-landings.md)
1. [A fork took two of the requests that its source's owner is allowed](bugs/fixed/forks-count-twice-against-a-limit.md)
1. [Four owners' slow receivers delayed everyone's webhooks](bugs/fixed/four-owners-fill-the-senders.md)
1. [A push failed for an LFS object that its pusher had uploaded to the free name](bugs/fixed/free-names-upload-is-wanted-again.md)
1. [On a full cache, `repair --from CACHE` could fail though every block was there](bugs/fixed/full-cache-lacks-a-trailer.md)
1. [A cache that was full for a moment stopped copying for ten minutes](bugs/fixed/full-cache-pauses-the-copy.md)
1. [A `gc` that finds no disk says only "try again shortly"](bugs/fixed/full-disk-is-not-named.md)
1. [On a full store, a landing was never refused](bugs/fixed/full-store-never-refuses-landings.md)
1. [On a store that holds writes, forks and changes of limits are refused one at a time](bugs/fixed/full-store-queues-forks.md)
1. [Very small and very busy repositories kept their garbage for ever](bugs/fixed/garbage-never-collected.md)
1. [A collection broke an administrator's fetch of a value that a mirror had dropped](bugs/fixed/gc-breaks-a-fetch-of-a-dropped-value.md)
1. [On a full store, `gc --bucket` took 12 s to fail](bugs/fixed/gc-fails-slowly-on-a-full-store.md)
1. [A `gc` through a healthy server failed if the primary could not write to the bucket](bugs/fixed/gc-fails-with-its-primary.md)
1. [A collection withheld a new upload of a dropped value's LFS object](bugs/fixed/gc-hides-an-lfs-upload-before-its-push.md)
1. [A gc could make a file impossible to collect or purge](bugs/fixed/gc-makes-a-file-unpurgeable.md)
1. [`kedge repo gc` wrote no notes for the LFS objects of a repository that was undeleted](bugs/fixed/gc-notes-only-the-living.md)
1. [The Go client could not send a bundle](bugs/fixed/go-client-cannot-restore.md)
1. [Dulwich cannot push to a SHA-256 repository](bugs/fixed/hashes-meet-roughly.md) (outside the model)
1. [A clone was cut off if the disk was damaged under a large blob whose pack had been swept](bugs/fixed/held-blob-damaged.md)
1. [A hiccup of the store turned off a server's refusals for a minute](bugs/fixed/hiccup-turns-off-overload-refusals.md)
1. [The history of a branch with many landings could not be listed](bugs/fixed/history-of-many-landings.md)
1. [An erased repository's empty `hooks/` keys outlast sweeps](bugs/fixed/hook-markers-outlast-sweeps.md)
1. [A webhook whose host resolves to a private address is accepted, and gets nothing](bugs/fixed/hook-to-a-private-name-is-silent.md)
1. [One hung connection fails a fork, an undelete or a change of limits](bugs/fixed/hung-connection-fails-a-fork.md)
1. [A backup with one large merge could not be imported](bugs/fixed/import-large-merge.md)
1. [An import could not bring its alias pair if another new ref had a namesake](bugs/fixed/import-of-an-alias-fails-beside-an-unrelated-tag.md)
1. [An import made parts that it did not need, and gave up on a folder that had moved](bugs/fixed/import-parts-needless-or-missing.md)
1. [Any writer could make a repository's backups fail to import](bugs/fixed/import-ref-clashes.md)
1. [An import or a restore of a protected branch was refused beside origin/NAME](bugs/fixed/import-stops-behind-an-alias.md)
1. [One ref that was in another's way stopped every later import](bugs/fixed/import-stuck-on-a-clash.md)
1. [An import of a URL that was interrupted could never be resumed](bugs/fixed/interrupted-import-never-resumes.md)
1. [A refusal or a skip began a log, past every limit](bugs/fixed/keyed-refusals-pass-limits.md)
1. [One kill doubled a fork's lifetime](bugs/fixed/kill-doubles-fork-lifetime.md)
1. [A command of root's that is killed can leave a folder that the server cannot use](bugs/fixed/killed-root-leaves-a-folder.md)
1. [Under SSE-KMS a backup read everything three times](bugs/fixed/kms-backup-reads-all-thrice.md)
1. [The manifest for Kubernetes could not start on IPv6](bugs/fixed/kubernetes-manifest-fails-on-ipv6.md)
1. [Landing a withheld commit got 503 for ever](bugs/fixed/landing-a-withheld-commit-is-503-for-ever.md)
1. [`kedge landing add --follow` failed when its server restarted](bugs/fixed/landing-follow-fails-in-a-restart.md)
1. [An unanswered landing could apply long after the promised 30 s](bugs/fixed/landing-outlives-its-lifetime.md) (the contract)
1. [A landing whose key was being removed waited for good](bugs/fixed/landing-stuck-for-good.md)
1. [Landings that timed out in one repository slowed pushes to all others](bugs/fixed/landing-timeouts-slow-other-repos.md)
1. [Under a limit of a few bytes on pushes, a landing got no answer](bugs/fixed/landing-under-a-tiny-limit.md)
1. [A slow store could never delete a thousand keys](bugs/fixed/large-deletion-on-a-slow-store.md)
1. [A copier's last swap, landing after the promotion, is taken for a rollback](bugs/fixed/late-copy-is-taken-for-a-rollback.md)
1. [A late write replaced a newer list of the files that clones were reading](bugs/fixed/late-list-of-files.md)
1. [A part that landed twice under KMS failed its push](bugs/fixed/late-part-fails-push.md)
1. [An LFS refusal in the host's own words stopped the whole mirror](bugs/fixed/lfs-refusal-with-a-message.md)
1. [Git LFS did not work through `URL/active`](bugs/fixed/lfs-through-the-active-view.md)
1. [Pushes by libgit2 and go-git failed behind nginx with a prefix and no header](bugs/fixed/libgit2-fails-behind-plain-nginx.md)
1. [Every depth-1 clone by libgit2 1.9 failed](bugs/fixed/libgit2-shallow-clone.md)
1. [Git never waits and repeats a push that is over a rate](bugs/fixed/limited-push-is-never-retried.md)
1. [One plain push could make every gc fail](bugs/fixed/linear-push-stops-gc.md)
1. [Clones were held to a tenth of an idle server's link](bugs/fixed/link-held-at-its-floor.md)
1. [A cold server's listing of refs broke off if it could not read the rest of a table](bugs/fixed/listing-loses-its-table.md)
1. [A long export from the backup ended the copying](bugs/fixed/long-export-ends-the-backup.md)
1. [A longer audit period failed every pass of the backup](bugs/fixed/longer-audit-period-fails-every-backup.md)
1. [Three losses raised no alarm](bugs/fixed/loss-raises-no-alarm.md)
1. [A lost file of events stopped checkpoints, and collections for good](bugs/fixed/lost-history-stops-collection.md)
1. [After one table of LFS objects was lost, the rescue exported nothing](bugs/fixed/lost-lfs-table-stops-every-export.md)
1. [A depth-1 clone broke off if its snapshot pack was evicted and lost](bugs/fixed/lost-snapshot-pack-breaks-a-clone.md)
1. [After a loss in a parent with many forks, pushes to them got no answer](bugs/fixed/many-forks-hang-on-a-loss.md)
1. [Over 1,024 packs of large blobs could make every gc fail](bugs/fixed/many-large-packs-fail-every-gc.md)
1. [An overload of many repositories is not refused](bugs/fixed/many-repositories-get-no-refusal.md)
1. [Pushes timed out if only some reads of the store had an object's metadata](bugs/fixed/metadata-on-some-reads.md)
1. [A mirror could not follow a change of hash, and forgot an empty repository's](bugs/fixed/mirror-and-the-other-hash.md)
1. [The changelog did not say that a mirror needs this release at its target](bugs/fixed/mirror-cannot-move-to-an-earlier-release.md)
1. [A mirror's pass dropped the landings that waited for a branch that it did not have](bugs/fixed/mirror-drops-waiting-landings.md)
1. [A mirror copied nothing to or from many hosts that have no LFS server](bugs/fixed/mirror-fails-on-a-host-without-lfs.md)
1. [A mirror printed a lag of 1 s for a change that had waited 23 s](bugs/fixed/mirror-lag-forgets-a-refused-ref.md)
1. [Protections do not bind a mirror's own refs](bugs/fixed/mirror-passes-protections.md)
1. [`mirror --push` failed if LFS uploads had a URL of their own](bugs/fixed/mirror-push-ignores-lfs-pushurl.md)
1. [A mirror held back when its source's queue drained](bugs/fixed/mirror-stops-when-a-queue-drains.md)
1. [One LFS object that was lost behind its link failed every pass](bugs/fixed/mirror-stuck-on-lost-lfs-object.md)
1. [A mirror finished without the refs that its token could not see](bugs/fixed/mirror-through-a-view.md)
1. [Large requests were cut off in a line for memory that was moving](bugs/fixed/moving-line-for-memory-refused.md)
1. [A cold server that was in demand built no copy](bugs/fixed/never-warms.md)
1. [In mid-upgrade, the new command could not cancel a landing](bugs/fixed/new-command-fails-on-old-server.md)
1. [In an outage, a new Git neither tried again nor gave the reason](bugs/fixed/new-git-gets-a-bare-503.md)
1. [A new push with LFS files was refused for 5 minutes after its name was reused](bugs/fixed/new-lfs-push-to-a-successor-refused.md)
1. [Two namesakes that were new to the other host stopped a whole `--push`](bugs/fixed/new-namesake-pair-stops-a-push-mirror.md)
1. [With the guide's settings, nginx failed pushes and clones in every rolling restart](bugs/fixed/nginx-fails-rolling-restart.md)
1. [A refusal advised an option that Git ignores, and an old depth-1 clone uploaded its whole tree](bugs/fixed/no-thin-advice.md)
1. [Four odd pushes that Git's server takes are refused](bugs/fixed/odd-pushes-are-refused.md)
1. [An answer from before an outage passed for the store's return, and requests took 18 s](bugs/fixed/old-answer-restarts-the-outage.md)
1. [A client of format 6 cannot delete a busy repository](bugs/fixed/old-client-cannot-delete-a-busy-repo.md)
1. [Refs could not be listed at a position after 250,000 had changed](bugs/fixed/old-positions.md)
1. [One agent could keep a merge queue from landing anything](bugs/fixed/one-agent-stalls-a-queue.md)
1. [One repository's lost file failed the list of all, and so the backup of all](bugs/fixed/one-loss-stops-the-list.md)
1. [One LFS object that the target refused stopped the mirror of every ref](bugs/fixed/one-refused-lfs-object-stops-a-mirror.md)
1. [After a brief outage, one tenant's jam had the others' requests refused](bugs/fixed/one-tenants-jam.md)
1. [One tenant's failing keys got every other's changes refused](bugs/fixed/one-tenants-keys-refuse-others.md)
1. [A repository's only idle tag could not be deleted](bugs/fixed/only-idle-tag-cannot-be-deleted.md)
1. [Seven things misled an operator](bugs/fixed/operator-is-misled.md)
1. [A change took 21 s to fail if the store came back only for reads](bugs/fixed/outage-that-ends-read-only-outlasts-15s.md)
1. [An overload cut off pushes that were already logged](bugs/fixed/overload-cuts-off-logged-pushes.md)
1. [During and just after an overload, the failover from a paused committer takes about 4 s](bugs/fixed/overload-slows-the-failover.md)
1. [`owner delete` read all of an owner's logs in one silent request](bugs/fixed/owner-delete-scans-in-one-request.md)
1. [Git's requests for the owner `peer` were taken for calls between servers](bugs/fixed/owner-named-peer.md)
1. [A file that only the parent has lost stops all its forks](bugs/fixed/parents-loss-stops-forks.md)
1. [When part of the store is full, no push is refused](bugs/fixed/part-of-the-store-is-full.md)
1. [A pass did not report the source's loss of an empty key](bugs/fixed/pass-misses-a-lost-marker.md)
1. [Passes of the copy never found bytes that changed under the same ETag](bugs/fixed/pass-trusts-an-etag.md)
1. [A restore's pause could fail a landing](bugs/fixed/pause-fails-landings.md)
1. [A server took its own pause for an outage of storage](bugs/fixed/pause-taken-for-outage.md)
1. [On a folder store, a paused server can stop the other servers' pushes](bugs/fixed/paused-writer-holds-folder-lock.md)
1. [A server with no peers never landed a push, and a committer could pause for too long](bugs/fixed/peerless-server-starves.md)
1. [`gc` broke a clone whose server was cut off from the store, though it reached a peer](bugs/fixed/peers-marks-are-born-lapsed.md)
1. [The same few logs got all of a server's polls](bugs/fixed/polls-starve-some-logs.md)
1. [A primary could take its own swap for another server's](bugs/fixed/primary-replaced-by-itself.md)
1. [A repository that had just been made public was refused](bugs/fixed/public-but-refused.md)
1. [A purge broke off an LFS download that had begun](bugs/fixed/purge-breaks-lfs-download.md)
1. [A purge broke off a push, a fork or an undelete that used the name again](bugs/fixed/purge-breaks-off-a-push.md)
1. [A purge ended `--keep` early for a stranger with an erased fork's name](bugs/fixed/purge-shortens-a-strangers-keep.md)
1. [A push from a clone with over 100,000 shallow commits was called malformed](bugs/fixed/push-limits.md)
1. [Over HTTP, `--push` could not write `refs/heads/x` on a host that has `refs/heads/refs/heads/x`](bugs/fixed/push-mirror-cannot-name-a-namesake.md)
1. [`--push` failed where `git push` worked](bugs/fixed/push-mirror-has-its-own-transport.md)
1. [`kedge mirror --push` does not set another host's default branch](bugs/fixed/push-mirror-leaves-the-default-branch.md)
1. [`mirror --push` could not make a protected branch beside its alias](bugs/fixed/push-mirror-stops-behind-an-alias.md)
1. [A push of many refs had the small pushes beside it refused](bugs/fixed/push-of-many-refs-refuses-small-pushes.md)
1. [Push options were stored past the limit on bytes](bugs/fixed/push-options-pass-the-bytes-limit.md)
1. [The Python client broke on a job's line with U+0085](bugs/fixed/python-client-splits-job-line.md)
1. [An expired branch with a merge queue kept all others from expiring](bugs/fixed/queued-branch-stops-expiry.md)
1. [Forks that waited for a checkpoint outlasted an outage of storage by up to 30 s](bugs/fixed/queued-forks-outlast-an-outage.md)
1. [Large pushes, and reads of the limits, ended one by one in an outage](bugs/fixed/queued-pushes-outlast-an-outage.md)
1. [A server that started on a full store blamed its credentials](bugs/fixed/quota-taken-for-wrong-credentials.md)
1. [Patches that raced for one file got a false conflict](bugs/fixed/racing-patches-refused.md)
1. [A limit on requests made a repository with many LFS objects impossible to back up](bugs/fixed/rate-limit-ends-export.md)
1. [The read before an acknowledgement could starve, and had no bound](bugs/fixed/reads-before-acknowledging.md)
1. [A push by libgit2 or Dulwich failed behind a proxy that rewrites its URL](bugs/fixed/redirect-behind-proxy.md)
1. [A push that followed its client's own deletion of the repository was refused](bugs/fixed/redirect-misses-a-deletion.md)
1. [Pushes that a limit refused were logged, and used up the owner's room](bugs/fixed/refusals-fill-the-owner.md)
1. [Refused changes kept a repository from being deleted](bugs/fixed/refusals-starve-a-deletion.md)
1. [The objects of a refused landing were served, if they were over 1 MiB](bugs/fixed/refused-landing-served.md)
1. [A refused LFS object was taken for an outage, and a mirror copied nothing](bugs/fixed/refused-lfs-object-is-taken-for-an-outage.md)
1. [A clone from a healthy server failed when another server died](bugs/fixed/relayed-clone-breaks.md)
1. [A `gc` failed when another server died](bugs/fixed/relayed-gc.md)
1. [A clone of a release branch was sent all of main again](bugs/fixed/release-branch-fetches-all-again.md)
1. [Old forks are listed only a week after the level is raised](bugs/fixed/relisting-waits-a-period.md)
1. [Landings whose key had been removed waited for 12 hours, and could stop a queue](bugs/fixed/removed-key-leaves-landings-waiting.md)
1. [A fork that was made during its ancestor's damage acknowledged no push after the repair](bugs/fixed/renewed-copies-hang-a-fork.md)
1. [A lost ref table could not be repaired once its repository had returned to the name that owns it](bugs/fixed/repair-fails-after-a-rename-back.md)
1. [A deleted fork's lost pin could not be repaired once its name had been taken](bugs/fixed/repair-fails-after-undelete-as.md)
1. [`repair` of an unused copy advised only a rescue, for a table that it can write again](bugs/fixed/repair-of-a-copy-advises-a-rescue.md)
1. [Every backup pass said to run `kedge repair`, which put nothing back](bugs/fixed/repair-skips-a-deleted-repos-derived-file.md)
1. [Repeated uploads of one LFS object held up other clients' pushes](bugs/fixed/repeated-lfs-uploads-hold-up-pushes.md)
1. [A repeated purge can report a repository that the first rightly passed over](bugs/fixed/repeated-purge-suspects-more.md)
1. [A repeated raise to level 10 did not finish the notes of the audit trail](bugs/fixed/repeated-raise-leaves-the-audit-trail-unguarded.md)
1. [A store that held only writes could fail `/readyz`](bugs/fixed/repeats-starve-pings.md)
1. [A mirror that had been replaced deleted a ref that Kedge owned](bugs/fixed/replaced-mirror-goes-on.md)
1. [Where all pings are late, a replica waits too long for a peer that has lost the store](bugs/fixed/replica-waits-for-a-stuck-owner.md)
1. [A rescue dropped the inherited refs of a fork under a reused name](bugs/fixed/rescue-drops-a-reforks-own-branches.md)
1. [One restart cost a whole sweep](bugs/fixed/restart-costs-a-sweep.md)
1. [After a restart, a server did not serve its part of a lost pack](bugs/fixed/restart-ends-a-partly-cached-pack.md)
1. [After a restart, a server did not serve its copy of a lost pack](bugs/fixed/restart-stops-serving-a-lost-pack.md)
1. [While servers kept restarting, a queue stayed behind a change whose fork could not be read](bugs/fixed/restarts-keep-a-queue-behind-an-unreadable-fork.md)
1. [A large restore cut off other owners' clones](bugs/fixed/restore-cuts-off-other-owners-clones.md)
1. [A restore of one branch dropped the landings that waited for another](bugs/fixed/restore-drops-every-pushed-wait.md)
1. [A restore passed the repository's size limits](bugs/fixed/restore-ignores-size-limits.md)
1. [A repository that was larger than one push could not be restored](bugs/fixed/restore-sends-all-history.md)
1. [After an upgrade, a server that was given `--full-copies` did not start](bugs/fixed/retired-flag-stops-server.md)
1. [An answer that has begun is finished though its token has been revoked](bugs/fixed/revoked-answer-is-finished.md)
1. [A rollback between an upload and its swap left a lost pack in the log](bugs/fixed/rollback-before-a-swap-leaves-a-lost-pack.md)
1. [`gc` could return while a rollup had a collected object](bugs/fixed/rollup-keeps-swept-records.md)
1. [An export by root left files in a folder store that its server could not open](bugs/fixed/root-owns-files-in-folder.md)
1. [A push to unlisted refs did not always work the second time](bugs/fixed/second-try-refused.md)
1. [A server that was held while it started came up below the level](bugs/fixed/server-starts-below-the-level.md)
1. [A server started on a versioned bucket that `bucket check` fails](bugs/fixed/server-starts-on-an-unfit-versioned-bucket.md)
1. [A server that the store failed kept the work that fell to it by rank](bugs/fixed/server-that-cannot-write-keeps-every-fork.md)
1. [A server that alone could not write started, and was ready](bugs/fixed/server-that-cannot-write-starts-and-is-ready.md)
1. [A server that could not write stopped waiting landings](bugs/fixed/server-that-cannot-write-stops-queues.md)
1. [A server that could not write one owner's keys kept that owner's waiting landings](bugs/fixed/server-that-fails-one-owner-stops-its-landings.md)
1. [A server that could serve nothing stayed ready](bugs/fixed/server-that-serves-nothing-stays-ready.md)
1. [A server's wrong clock kept a secret, and nothing could overrule it](bugs/fixed/servers-clock-puts-off-collection.md)
1. [A shallow fetch looked for copied files in only one of the client's branches](bugs/fixed/shallow-fetch-sends-copies-again.md)
1. [A push was taken for a copy of another at the same URL](bugs/fixed/shared-label-stops-a-push.md)
1. [Stalled API requests kept the disk from their subject's push](bugs/fixed/silent-bodies-keep-the-disk.md)
1. [An outage of a fork's parent dropped a change for good](bugs/fixed/silent-parent-drops-a-landing.md)
1. [One silent swap failed `gc`](bugs/fixed/silent-swap-fails-gc.md)
1. [Pushes are refused as too many after a log has skipped positions](bugs/fixed/skip-counts-as-a-backlog.md)
1. [A skip could land after its answer, and leave the next change without a verdict](bugs/fixed/skip-lands-after-its-answer.md)
1. [Slow clones were cut off for memory that they could do without](bugs/fixed/slow-clones-fill-memory.md)
1. [On a slow store that closes each connection, a server never got past its checks](bugs/fixed/slow-closing-store.md)
1. [On an overloaded machine, a fork of a busy repository can take over 15 s](bugs/fixed/slow-forks-under-overload.md)
1. [One owner's slow receivers stopped another's large deliveries](bugs/fixed/slow-hooks-take-the-room.md)
1. [Any writer could keep a restore from being made, by sending landings slowly](bugs/fixed/slow-landing-voids-a-restore.md)
1. [An upload to the store over a slow link was cut off as stalled](bugs/fixed/slow-link-to-store.md)
1. [A server whose replica was behind sent pushes that ran out of time](bugs/fixed/slow-replica-leaves-outcomes-unknown.md)
1. [With a slow source, one failure of the target ended the copy of a large file](bugs/fixed/slow-source-spends-copys-retries.md)
1. [A store that is too slow for its load draws more requests, and stays down](bugs/fixed/slow-store-draws-a-storm.md)
1. [On a slow store, healthy servers gave up on each other and broke off pushes](bugs/fixed/slow-store-makes-rivals.md)
1. [After an outage, a slow store was never used again](bugs/fixed/slow-store-never-recovers.md)
1. [The access log counts a slow swap as `queued`](bugs/fixed/slow-swap-is-logged-as-queued.md)
1. [A small change to a very large file needed disk for its uncompressed size](bugs/fixed/small-push-finds-no-disk.md)
1. [If the snapshot pack does not fit the disk, gc fails](bugs/fixed/snapshot-pack-outgrows-the-disk.md)
1. [Five owners' huge webhook bodies filled the heap, and another's requests were cut off](bugs/fixed/spare-room-fills-the-heap.md)
1. [`kedge clone` refused a sparse folder whose name is not in UTF-8](bugs/fixed/sparse-folder-not-utf8-is-refused.md)
1. [Damage to a snapshot pack's temporary file broke the clones under way](bugs/fixed/spooled-snapshot-cut-under-clone.md)
1. [A released copy of a hold charged an owner for a stranger's fork](bugs/fixed/stale-copy-charges-owner.md)
1. [A server that had stood in for the committer rewrote a busy repository, and pushes waited for seconds](bugs/fixed/stand-in-rewrites-a-busy-repository.md)
1. [A server that could not start did not say why](bugs/fixed/start-hides-its-cause.md)
1. [In a long outage, an overloaded server took 20 s to refuse a request](bugs/fixed/start-waits-out-a-long-outage.md)
1. [A server that was starting refused API calls in plain text](bugs/fixed/starting-server-answers-in-text.md)
1. [A starting server's refusal had no request id](bugs/fixed/starting-server-gives-no-id.md)
1. [A server that was far behind the log stayed in its balancer](bugs/fixed/starved-server-stays-ready.md)
1. [A clone that was read steadily at 5 to 20 KB/s was cut off](bugs/fixed/steady-reader-cut.md)
1. [A few readers that had stopped kept their owner's other agents out for 11 minutes](bugs/fixed/stopped-readers-keep-others-out.md)
1. [Stops of LFS uploads could stay in the bucket for ever](bugs/fixed/stops-never-swept.md)
1. [Receivers' records kept every other entry out of the log](bugs/fixed/stored-records-take-the-whole-tail.md)
1. [The refusal of a streamed request was destroyed by a reset](bugs/fixed/streamed-refusal-becomes-502.md)
1. [A request failed with its check of `cluster/id`, though later checks had passed](bugs/fixed/stuck-check-of-the-store.md)
1. [A token whose subject has `<` could not commit or land](bugs/fixed/subject-is-no-name.md)
1. [An administrator could not change a suspended owner's queued branch](bugs/fixed/suspension-drops-an-administrators-wait.md)
1. [An administrator could not clone a suspended owner's public repository](bugs/fixed/suspension-shuts-out-the-administrator.md)
1. [A requested sweep went on for minutes in a long outage](bugs/fixed/sweep-outlasts-an-outage.md)
1. [During a sweep, a second long job of upkeep got no processor](bugs/fixed/sweep-starves-long-jobs.md)
1. [A change for a thirty-third queue was dropped](bugs/fixed/thirty-third-queue-drops-a-change.md)
1. [A clone waited a minute for a store that throttled every read](bugs/fixed/throttled-read-waits-a-minute.md)
1. [Traces were sent by OTLP though the operator had named another exporter](bugs/fixed/traces-go-to-an-exporter-not-named.md)
1. [A writer can push a tree that no client can check out](bugs/fixed/tree-that-cannot-be-checked-out.md)
1. [Two copies of a deletion refused each other](bugs/fixed/twin-deletions-refuse-each-other.md)
1. [Two servers with slow reads broke off pushes to the healthy ones](bugs/fixed/two-slow-committers.md)
1. [A deletion of format 4 was forgotten within its window, at its undelete](bugs/fixed/undelete-forgets-a-deletion-of-format-4.md)
1. [After an undelete, a shallow clone that is behind uploads its whole tree](bugs/fixed/undelete-forgets-shallow-bases.md)
1. [An undelete forgot which packs were never searched](bugs/fixed/undelete-forgets-unsearched-packs.md)
1. [An undelete drops the history if its new name has a log, though it never had a repository](bugs/fixed/undelete-into-a-begun-log.md)
1. [An undelete left waiting landings with no end](bugs/fixed/undelete-leaves-a-wait-with-no-end.md)
1. [An undelete takes over a minute to be refused while the store holds its swaps](bugs/fixed/undelete-outlasts-an-outage.md)
1. [An undelete under a name that had been used left its history behind](bugs/fixed/undelete-to-a-used-name-drops-history.md)
1. [A force-push cannot be undone once its repository has been deleted and the name used again](bugs/fixed/undo-after-undelete.md)
1. [A record that no write could mend made every push hang, and nothing named it](bugs/fixed/unmended-record-hangs-pushes.md)
1. [A deletion that has lost its pin ends the checks of the name's living repository](bugs/fixed/unpinned-deletion-hides-damage.md)
1. [A server that could not read its token keys dropped waiting landings](bugs/fixed/unread-keys-drop-waiting-landings.md)
1. [Under an unsafe lifecycle rule a landing's outcome was unknown, and one 403 ended the refusal](bugs/fixed/unsafe-rule-landing-and-403.md)
1. [On a small cache, steps of upkeep evicted the blocks that they were about to need](bugs/fixed/upkeep-reads-out-of-order.md)
1. [One failed swap fails `gc` or leaves a pin, and a silent one hangs a fork](bugs/fixed/upkeep-stops-at-a-failed-swap.md)
1. [Protocol v0 cannot delete an idle branch through the active view](bugs/fixed/v0-cannot-delete-an-idle-branch.md)
1. [`KEDGE_OLD` silently set `kedge landing add --old`](bugs/fixed/variable-sets-a-landings-condition.md)
1. [A change could wait 45 s for its verdict, where 12 are promised](bugs/fixed/verdict-outlasts-its-promise.md)
1. [`verify --server` always failed on a small cache](bugs/fixed/verify-needs-room-in-the-cache.md)
1. [Requests that waited for memory from the first second of an outage were refused](bugs/fixed/wait-before-an-outage-is-noticed.md)
1. [A waiting revert of a reverted change said that it had "already landed"](bugs/fixed/waiting-revert-of-nothing-misleads.md)
1. [An honest revert in a busy lock file stopped a queue](bugs/fixed/waiting-revert-stops-a-queue.md)
1. [Many watched repositories filled the memory before any was folded](bugs/fixed/watched-repositories-refuse-pushes.md)
1. [Using a deleted repository's name again dropped its undelivered events](bugs/fixed/webhook-name-reuse.md)
1. [An event was never delivered if its commit woke no sender](bugs/fixed/webhook-not-woken.md)
1. [One owner's silent receivers stopped everyone's webhooks, and a pause never reset](bugs/fixed/webhook-starvation.md)
1. [A change can be dropped for failing beside one that can no longer land](bugs/fixed/withdrawn-fork-change-gets-another-dropped.md)
1. [One wrong clock stopped webhooks](bugs/fixed/wrong-clock-stops-webhooks.md)
1. [Routine collection found nothing while the default branch kept getting large files](bugs/fixed/young-segments-stop-collection.md)
1. [A zone that starts all at once has the store throttle everyone](bugs/fixed/zone-returns-at-once.md)

#### Test

1. [A new alert had no advice, so a test failed](bugs/fixed/alert-without-advice.md)
1. [The benchmark could call a right answer wrong](bugs/fixed/bench-calls-a-right-answer-wrong.md)
1. [Tests of the benchmark offered more than a starved server can do](bugs/fixed/bench-tests-overloaded-servers.md)
1. [A cold clone read some blocks twice, which failed a test now and then](bugs/fixed/blocks-read-twice.md)
1. [A test of the cache's limit could meet upkeep's loan](bugs/fixed/cache-test-met-upkeep.md)
1. [The conformance test blamed its clean-up for a key that Ceph only listed](bugs/fixed/ceph-lists-a-deleted-key.md)
1. [A test of the copy assumed that four commits settle a record](bugs/fixed/copy-test-assumed-a-settled-record.md)
1. [The door's test held a call for which no request waited](bugs/fixed/door-test-held-no-request.md)
1. [`TestDoor` could not tell when an entry had left](bugs/fixed/door-test-misses-an-entry-that-left.md)
1. [`TestDoor` raced the deletion that it held](bugs/fixed/door-test-races-its-deletion.md)
1. [A test of draining failed when the machine stalled for a second](bugs/fixed/drain-test-met-a-stall.md)
1. [A drill's faults killed the only collection that it had time for](bugs/fixed/drill-lost-its-only-collection.md)
1. [A test expected an export to fail that could still succeed](bugs/fixed/export-test-expected-a-loss.md)
1. [The fault check no longer noticed a panic](bugs/fixed/fault-check-misses-panics.md)
1. [After a handover, a missing record was written again one push late](bugs/fixed/handover-mends-a-record-late.md)
1. [An import gave up when a push was refused with "try again shortly"](bugs/fixed/import-gave-up-in-an-outage.md)
1. [Tests of import, export and collection could fail with nothing wrong](bugs/fixed/import-test-bound.md)
1. [A test waited 90 s for an import that did nothing](bugs/fixed/import-test-waited-in-vain.md)
1. [Two expected failures took any error for their bug](bugs/fixed/known-bugs-took-any-error.md)
1. [The lab's client did not answer a challenge to a POST](bugs/fixed/lab-client-ignores-late-challenge.md)
1. [A live page could reload in the middle of a sign-out](bugs/fixed/live-page-cancels-a-sign-out.md)
1. [The manual warned of two faults that Kedge did not have](bugs/fixed/manual-warned-of-what-was-fixed.md)
1. [The model of purges took a ban for a finished purge](bugs/fixed/model-took-a-ban-for-a-finished-purge.md)
1. [A newcomer fought the committer of a crowd whenever one swap was late](bugs/fixed/newcomer-fights-a-late-committer.md)
1. [A test's bucket of format 4 outlived the retention window](bugs/fixed/old-bucket-outlived-its-window.md)
1. [A test of pings' connections depended on the machine's speed](bugs/fixed/ping-test-had-a-deadline.md)
1. [The builds with planted bugs stayed in Go's cache](bugs/fixed/planted-bugs-fill-the-build-cache.md)
1. [The race detector crashed in a test with a fake clock](bugs/fixed/race-detector-crashes-in-a-bubble.md)
1. [Two planted bugs were caught only by luck](bugs/fixed/rare-planted-bugs.md)
1. [The simulation expected a push to be told of a hold that had already ended](bugs/fixed/referee-expects-a-hold-that-has-ended.md)
1. [A release did not name its commit](bugs/fixed/release-has-no-commit.md)
1. [A test of `repair` raced the committer's read-back](bugs/fixed/repair-test-raced-a-read-back.md)
1. [A test said that a server did not follow again, though it did](bugs/fixed/rest-test-miscounts.md)
1. [A test of revocations restored the bucket while a server was reading it](bugs/fixed/revocation-test-raced-its-restore.md)
1. [The fault check gave a drain ten minutes, and killed it after 45 s](bugs/fixed/rig-outwaits-no-drain.md)
1. [A new route had no attack, so a test failed](bugs/fixed/route-without-an-attack.md)
1. [A simulated administrator waited for ever after a restore to an empty bucket](bugs/fixed/simulation-waits-for-a-lost-index.md)
1. [A test that pauses at every step could miss the swap that ends a collection](bugs/fixed/steps-counted-in-either-order.md)
1. [The README's command for the tests could fail for its total time alone](bugs/fixed/test-command-runs-out-of-time.md)
1. [A test damaged a file in a way that the race detector took for a race](bugs/fixed/test-damages-a-layer-unlocked.md)
1. [The test of shared reads of a pin failed by chance](bugs/fixed/test-of-shared-pin-reads-fails-by-chance.md)
1. [A test's proxy cut off a push's answer now and then](bugs/fixed/test-proxy-cuts-answers.md)
1. [A test replaced a server's bucket while its committer was using it](bugs/fixed/test-replaces-a-bucket-in-use.md)
1. [Tests of unsent bodies, and of the cluster, could fail after a stall](bugs/fixed/tests-after-a-stall.md)
1. [Tests took a server with no processor for one that hangs](bugs/fixed/tests-counted-starved-time.md)
1. [Tests failed because the machine was slow, or stood still](bugs/fixed/tests-on-a-slow-machine.md)
1. [Two tests could pick one port, and take each other's process for their own](bugs/fixed/tests-share-a-port.md)
1. [Tests could be skipped in CI unseen](bugs/fixed/tests-skip-in-silence.md)
1. [Three tests failed by chance](bugs/fixed/tests-that-failed-by-chance.md)
1. [Tests that CI found wrong after pins and `kedge clone`](bugs/fixed/tests-that-pins-and-clones-tripped.md)
1. [A test's unaware server sometimes saw the purge](bugs/fixed/unaware-server-saw-the-purge.md)
1. [The test of an upload across an undelete looked too early](bugs/fixed/undelete-test-looked-too-early.md)
