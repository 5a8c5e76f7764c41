# Journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and the choice. Figures
are as they were measured then, often on a busy machine. [docs/performance.md](../docs/performance.md) has the present ones.
There is also one file for [each bug](#bugs).

Entries from before 2027 use the words of their time: *copy* for replica, *foretell* for prewrite, *freight* for large
blobs, *skeleton* for partial pack, *haul* for range read, *marks* for bitmaps, and *tour* for the sweep of all repositories.

## The log

- [Who commits: racing, announcing or forwarding](commit-designs.md)
- [When the committer begins a record](record-pacing.md)
- [Which requests read the index](confirming-reads.md)
- [Beyond its share, a server has a peer read the index](shared-reads.md)
- [Writing a push's record before the push is submitted](foretelling.md) (replaced)
- [One write in a push's way](one-write.md)
- [Five thousand pushes a second](five-thousand.md)
- [Where the slow loops' time goes, and one place that hedges](slow-loops.md)
- [Three hundred servers that cannot reach each other](no-peers.md) (corrected by the next)
- [A server that has announced does not race while the log moves](crowds.md)
- [What an independent check found in committing and collection](commit-checked.md)
- [A push that a cold server relays](relayed-pushes.md) (replaced)
- [No Git request is relayed](no-relays.md)
- [One door to a repository](one-door.md)
- [Entries that land late](late-entries.md)
- [Landing: the server merges, many changes to one entry](landing.md)
- [The log orders LFS uploads, but names no object](ordered-uploads.md)
- [Deleted names are forgotten by age, never to make room](large-deletions.md)
- [Telling a restored log from the one that it replaced](restored-logs.md)
- [Restoring goes forward](restoring-forward.md)
- [A deleted repository is kept in its name's log, and undeleting is a fork](undelete.md)
- [What an independent check found in restoring and undeleting](ways-back-checked.md)
- [One place that gives up on storage](outages.md)

## Refs and objects

- [Ref tables: our own small format, not pebble's sstable](ref-tables.md)
- [What a push is shown](push-listing.md)
- [Listing the refs that a push was refused for](unlisted-refs.md)
- [Listing 100,000 tags at every fetch](long-listings.md)
- [Long listings are compressed ahead of time](compressed-listings.md)
- [The active view](active-view.md)
- [A push is shown the commit that its writer cloned](late-agents.md)
- [Where real Git spends a loop](real-git.md)
- [Stored packs: an index that rides along, and the depth rule](pack-format.md)
- [Checking a push in time proportional to its size](ingest.md)
- [Refuse what hurts a client, not what `git fsck --strict` dislikes](object-checks.md)
- [`--deepen` counts as Git does, and spares what the client is known to hold](deepen.md)
- [A waiver covers clients, never the server](waivers.md)
- [`.gitmodules` is read as every build of Git reads it](gitmodules.md)
- [Serving fetches and clones](serving-fetches.md)
- [Shallow clones for little more than their SHA-1](sending-less.md) (replaced)
- [Derived files go through the log](derived-files.md)
- [Long reads are planned from a commit graph that lists changes](commit-graph.md)
- [Depth-1 clones come from a snapshot pack](snapshot-pack.md)
- [Filters for the history of a file, and for each pack](filters.md)
- [Each kind of read against stock Git, and what was done about the misses](reads-after.md)
- [A far fetch copies what the primary prepared, and a restart does not hash again](far-fetches.md)
- [Where the CPU and the heap go](cpu-and-heap.md)
- [Why pushes stalled in long runs](long-runs.md)
- [Flow control counts what is used, and classifies nothing](flow-control.md)
- [What gives way at ten times the load](overload.md) (its lanes are replaced)
- [Making each route keep to flow control](route-costs.md)
- [A connection with no request is only a socket](new-connections.md)
- [What holds the loop back under clones, slow clients and overload](flow-under-load.md)
- [A request that waits holds no place](slow-clients.md) (replaced)
- [A small request that proves costly changes lanes](costly-requests.md) (replaced)

## Upkeep

- [Collection that never takes what someone still needs](collection.md)
- [A replaced pack stays only while all its objects exist](replaced-packs.md) (replaced)
- [When to merge packs](merge-policy.md)
- [Repacks search for deltas, and the order rule replaces the depth rule](delta-search.md)
- [Repacks get an allowance, after an independent check](repack-allowance.md)
- [A repack has a budget, and beyond it only copies](repack-budget.md)
- [The packs of a burst are folded after it ends](folds-after-a-burst.md)
- [What upkeep costs](upkeep-costs.md)
- [Upkeep: one rule for merging, one budget, and an import that is rewritten once](upkeep-rules.md)
- [Large blobs are written once more, and then left alone](freight.md)
- [Filling the cache: buffers and pwrite, not a writable mapping](cache-downloads.md) (replaced)
- [What 30 GB showed](cold-rebuild.md) (replaced)
- [An intent is never refused](intents.md)
- [Temporary files are checked, or the work is done twice](untrusted-scratch.md)

## Storage and the cluster

- [The storage client: cheap reads, single swaps, and a probe that catches a bad store](storage-client.md)
- [The stand-in store: honest about durability, time and space](stand-in-store.md)
- [In a folder, readers sync too](folder-bucket.md)
- [A real store: what Ceph does differently](ceph.md)
- [Split servers on a slow store](slow-store.md)
- [Membership: gossip proposes, a ping decides](membership.md)
- [Timeouts stretch while several peers are slow](slow-peers.md)
- [A replica that nobody uses stops following](resting.md)
- [What is in the tail on 400 servers](fleet-tail.md) (open)
- [Peer calls are sealed frames over plain HTTP](peer-calls.md)
- [How records and packs reach 400 copies](spreading.md) (mostly replaced)
- [Most copies leave large blobs in the bucket](skeletons.md) (replaced)
- [Stored bytes are read on demand, through one cache](one-cache.md)
- [A fold makes nobody wait, and a cold push waits for its bases together](folded-objects.md)
- [Three million idle repositories](long-tail.md)

## Around Git

- [Forks hold their parent's files, and then look again](forks.md)
- [A fork that has lost its hold copies what it borrows](lost-holds.md)
- [Idempotency keys are part of the log's state](idempotency.md)
- [Whose key it is, how long it lasts, and who pays for it](key-ownership.md)
- [What the API will not overwrite](stale-base.md)
- [Webhooks: a cursor in the log, and a marker for each hook](webhooks.md)
- [Revocations are refs, pushed to all servers and polled only while in use](revocation.md)
- [A full list of revocations folds, and refuses nobody](revocation-room.md) (replaced)
- [Revocations are looked up on disk, and limited by a rate](revocation-exact.md)
- [Patches come from an anchored diff](diffs.md)
- [Merging as Git does, or not at all](merging.md)
- [Grep shows the matcher only the lines that have a clue](grep.md)
- [Public keys, and one file that tells a wrong secret](public-keys.md)
- [Where LFS objects live, and when they go](lfs-objects.md)
- [Which LFS objects a fork sees, and how a damaged one is repaired](lfs-forks-and-repair.md)
- [A lost file is named, stops pushes, and can be put back](lost-files.md)
- [One path for the administrative commands](admin-commands.md)
- [The console renders hostile text on a leash, and keeps no history](console.md)
- [Limits on owners and tokens: one table, and tallies that are mostly never written](limits.md)

## The code

- [A tree that shows the design, in the field's words](layout-and-words.md)

## Checking

- [A load generator that checks everything and stays out of the way](load-generator.md)
- [What the benchmark let pass, and how it now measures flow control](benchmark-audit.md)
- [What an independent check found in flow control](flow-checked.md)
- [Histories for the benchmark: real ones, and generated ones of real shape](real-histories.md)
- [Each kind of read against stock Git, before this round](reads-before.md)
- [The main job under field conditions, before this round](field-before.md)
- [A table of attacks, judged by an innocent client](abuse.md)
- [The fault check](fault-check.md)
- [Why the fault check missed a dozen faults, and the drills that find them](drills.md)
- [Drills for the mishaps behind the bugs of 2027-01-05](drills-for-mishaps.md)
- [Sweeping the packs at every read of a request, and what that found](swept-under-a-reader.md)
- [A simulation of the servers, and what it found](simulation.md)
- [A simulated fleet, and what it used before the block cache](fleet-simulation.md)
- [Whether a repository is quiet is read from its log](quiet-is-read-from-the-log.md)
- [Testing the server from outside](end-to-end.md)
- [A security review of every route](security-review.md)

## Bugs

Every known bug, the worst class first. Each file says how it showed, its cause, its fix and its test. Of these 326, 38 are open or only partly
fixed: they come first in their class, and are the README's [known issues](../README.md#known-issues).

### Lost data

- **Open:** [A running server whose address for the bucket comes to lead to a copy works on the copy](bug-address-moves-to-a-copy.md)
- **Partly fixed:** [A stale copy of a hold vouched for a swept file](bug-copy-vouches-for-swept.md)
- **Partly fixed:** [Git with a credential helper posted with no position, so a push could apply twice](bug-helper-push-has-no-position.md)
- **Partly fixed:** [A landing or a commit that its client had given up was merged onto a newer branch](bug-late-landings.md)
- **Partly fixed:** [One `git push` applied twice, or to a later repository than its LFS objects](bug-reposted-push.md)
- **Partly fixed:** [An address that leads now to one store and now to another is not always noticed](bug-store-changes-and-changes-back.md)
- **Partly fixed:** [A store whose clock was wrong ended the retention window early](bug-stores-clock-is-believed.md)
- **Partly fixed:** [A request with no key and no position, unread and never closed, can apply late](bug-unread-request.md)
- **Partly fixed:** [A write that lands a second time, between two restores, can leave the log without its file](bug-write-that-lands-twice.md)
- [A landing or a repeated key was acknowledged without the checks that a push waits for](bug-acknowledged-by-a-bystander.md)
- [Any status of 200 was taken for the store's success](bug-any-answer-taken-for-success.md)
- [With the guide's settings, nginx repeated a deletion, and took the name's next repository](bug-balancer-repeats-delete.md)
- [A command with `--bucket` wrote through a gateway that ignores conditions](bug-bucket-command-skips-the-probe.md)
- [A flag that repeated its variable was ignored, and the command went to another cluster](bug-bucket-flag-ignored.md)
- [The loop for upgrades lost a fork's default branch that is not UTF-8](bug-carried-default-branch-not-utf8.md)
- [Eight connections that ended together let a write go unchecked](bug-connections-closed-together-end-the-check.md)
- [A server on a copy of the bucket joined the live cluster](bug-copied-bucket-joins.md)
- [A page of another file's records passed in an LFS upload](bug-crc-of-a-clients-records.md)
- [A page of another pack's buckets passed every check, and a collection dropped live objects](bug-crc-of-sealed-bytes.md)
- [Damage to a parent's log hid a release from a fork that was put back](bug-damage-hides-a-release.md)
- [A disk that gave a wrong byte once could make a push store it](bug-damage-that-comes-and-goes.md)
- [One push made a mistaken deletion permanent](bug-delete-then-push.md)
- [The empty file, pushed as a delta, made a repository that nobody could clone](bug-empty-file-as-delta.md)
- [An export rescued nothing if it met a loss after its bundle had begun](bug-export-breaks-off-unrescued.md)
- [A failed export erased whatever else had been put into its folder](bug-export-erases-what-it-did-not-write.md)
- [An export said that it had succeeded, and lacked data](bug-export-leaves-data-out.md)
- [One or two connections that ended let a write go unchecked](bug-few-closed-connections-end-the-check.md)
- [A fork was acknowledged on a file that a restore of the bucket had removed](bug-fork-across-a-restore.md)
- [A landing from a fork, and an export, dropped LFS objects whose pointers were unusual](bug-forms-of-lfs-pointers.md)
- [An import left out a source's `refs/kedge/import` without a word](bug-import-drops-its-own-ref.md)
- [An import said that it had succeeded, and lacked data](bug-import-leaves-data-out.md)
- [A warm or restarted server built on what the bucket no longer had](bug-index-ahead-of-files.md)
- [Two restores in a row could leave the log without a record that the index had kept](bug-kept-record-and-two-restores.md)
- [An older server took a push's label for the end of its view](bug-label-taken-for-a-view.md)
- [A request that its client had given up applied later, and undid newer work](bug-late-requests.md)
- [A restore that its client had given up wiped the pushes that came after](bug-late-restore.md)
- [Rows of another pack's index made a merge drop a push](bug-merge-trusts-another-index.md)
- [Servers went on acknowledging pushes into a folder bucket that had been moved aside](bug-moved-folder-loses-pushes.md)
- [The hold of a namesake hid a good copy, and an undeleted repository was swept away](bug-namesakes-hold-hides-a-copy.md)
- [A server whose address for the bucket led to an empty store went on working](bug-one-server-on-another-store.md)
- [One wrong date from the store ended the retention window](bug-one-wrong-date.md)
- [A push dropped the only good copy of a damaged record](bug-push-drops-a-good-record.md)
- [A renewed copy of a hold vouched for a file that had been swept](bug-renewed-copy-vouches-for-swept.md)
- [`kedge repair` of a fork destroyed another fork's pack in a record that they share](bug-repair-spoils-a-shared-record.md)
- [`kedge repair` of a fork wrote back stale or garbled bytes of another fork's pack](bug-repair-writes-back-stale-bytes.md)
- [A new build replayed an old log to other verdicts, and dropped an acknowledged branch](bug-replay-changes-verdicts.md)
- [A restore took refs from another table on its disk](bug-restore-reads-another-table.md)
- [A fork that was put back was destroyed by its parent's sweep](bug-restored-fork-swept.md)
- [A push was acknowledged on top of a file that a restore of the bucket had removed](bug-restored-in-mid-push.md)
- [One server with a shorter `--retain` shortened everyone's window](bug-shorter-retain-destroys-history.md)
- [Kedge deleted files on a disk that it had not made](bug-store-deletes-users-files.md)
- [A sweep aborted a live upload after a restore of the bucket](bug-sweep-aborts-a-live-upload.md)
- [A sweep that waited through a restore of the bucket deleted a ref table that was in use](bug-sweep-across-a-restore.md)
- [The sweep deleted keys that Kedge had not written](bug-sweep-deletes-foreign-keys.md)
- [A sweep that was paused missed a fork of a fork](bug-sweep-misses-a-fork-of-a-fork.md)
- [The documented way from an older bucket lost settings and LFS objects](bug-way-across-formats.md)

### Wrong answers

- **Open:** [`git fetch --deepen` can shorten a ref that the client neither asks for nor names](bug-deepen-cuts-other-refs.md)
- **Partly fixed:** [Git said "rejected" of a push that a proxy's other copy had made](bug-git-push-refused-as-a-copy.md)
- **Partly fixed:** [`verify` goes on failing after a lost LFS object has been uploaded again](bug-verify-after-lfs-upload-again.md)
- **Partly fixed:** [A view in a URL lost its last slash, and showed other agents' branches](bug-view-loses-its-slash.md)
- [Another pack's index made a lookup find an object that was not there](bug-another-index-invents-an-object.md)
- [A clone that had begun still broke in three ways](bug-answer-gaps.md)
- [A batch offered an LFS object that was known to be damaged, so a client deleted the last good copy](bug-batch-vouches-for-damaged.md)
- [A block of another ref table, at the same offset, was served as good](bug-block-of-another-table.md)
- [`git fetch --deepen` shortened the branches that it fetched](bug-deepen-shortens-branches.md)
- [A command could deny a change that had been made](bug-denied-though-made.md)
- [The feed, newest first, left out expired events without a word](bug-expired-events-newest-first.md)
- [An export at the position of a deletion gave the refs of the name's next repository](bug-export-at-the-deletion.md)
- [A requested `gc` that kept garbage reported success](bug-gc-keeps-garbage.md)
- [On versitygw, a repository named `.sgwtmp` worked and was never listed](bug-hidden-repository-name.md)
- [The API ignored some bodies, and let a field in another case replace the first](bug-ignored-fields.md)
- [The new checks of import and export failed where nothing was wrong, or left a backup's LFS objects out](bug-import-checks-refuse-too-much.md)
- [An import made a branch that it had left out the default one](bug-import-clash-takes-default-branch.md)
- [`import` succeeded onto a repository that was known to be damaged](bug-import-onto-damage.md)
- [An import said that all was there, though an LFS object was known to be damaged](bug-import-passes-damaged-lfs.md)
- [An import made a branch that did not exist the default of a live repository](bug-import-unborn-head.md)
- [JGit's push through `/only/agent/4%2F` was shown `agent/42`](bug-jgit-loses-a-views-slash.md)
- [A server that started from a checkpoint remembered a key that the others had forgotten](bug-keys-of-a-stack-forgotten-apart.md)
- [The Go client said `over_limit` of a commit that was made](bug-limit-refuses-a-copy.md)
- [`gc` of a new repository failed while it was being cloned](bug-new-repository-held-back.md)
- [A folder's next page was empty after a deletion, and a short prefix listed every ref](bug-pages-and-prefixes.md)
- [Pages skipped the files of a tree that was out of order](bug-pages-of-unsorted-trees.md)
- [Another derived file's bytes were read as good](bug-part-of-another-derived-file.md)
- [Part of another pack's index, at the same offset, hid objects](bug-part-of-another-index.md)
- [A patch could join two lines, or overwrite a file that it did not match](bug-patch-joins-lines.md)
- [Behind a redirect, the commands and the Go client reported changes that were never sent](bug-redirect-acknowledges.md)
- [A ref's name that is not UTF-8 was silently changed](bug-ref-name-not-utf8.md)
- [The limit on refs was judged by a count that was out of date](bug-refs-counted-too-early.md)
- [`kedge repair` failed for an LFS object that was another repository's, or had been uploaded again](bug-repair-fails-for-other-lfs.md)
- [`kedge repair` said that a file was missing which it had just put back](bug-repair-fails-on-a-late-report.md)
- [`kedge repair` stopped at damage that it had just mended](bug-repair-fails-on-mended-damage.md)
- [`kedge repair` found nothing in a copy of a folder store, if the name had a capital or a leading dot](bug-repair-from-folder-copy.md)
- [`kedge repair` of a parent succeeded while an LFS object that only a fork points to was lost](bug-repair-misses-a-forks-lfs.md)
- [`kedge repair` succeeded while an LFS object of a repository that can be undeleted was lost](bug-repair-misses-deleted-lfs.md)
- [`kedge repair` of a parent succeeded while a second fork's pack in one record was damaged](bug-repair-skips-a-second-pack.md)
- [`repair` succeeded while `verify` failed on a derived file](bug-repair-skips-derived-files.md)
- [`kedge repair` succeeded while an LFS object was listed and could not be read](bug-repair-skips-listed-lfs.md)
- [`kedge repair` of a parent succeeded while a file that only its forks use was damaged](bug-repair-skips-what-forks-hold.md)
- [`kedge repair` succeeded while an LFS object was still lost](bug-repair-succeeds-without-lfs.md)
- [An interrupted `kedge repo restore` advised a second run, which undid the first](bug-restore-again-undoes-it.md)
- [`kedge repo restore` of a ref under `refs/for/` landed its commit](bug-restore-lands.md)
- [A read that began after a restore was served from the abandoned log](bug-restore-missed.md)
- [A clone that was cut by date or by a ref could not be deepened](bug-shallow-commit-never-sent.md)
- [A refused push's copy applied if its label was shared](bug-shared-label-hides-a-refusal.md)
- [The start of a record of the commit graph passed for all of it](bug-shorter-record-of-another-layer.md)
- [Collection broke a clone that outlasted the retention window](bug-slow-clone-collected.md)
- [A token's view that ended in a star showed only the default branch](bug-star-in-a-tokens-view.md)
- [Calls no longer shared connections with the pings and checks that guarded them](bug-two-pools-of-connections.md)
- [A second undelete hid the loss of an LFS object](bug-undelete-forgets-lost-lfs.md)
- [`git push --prune`, `--mirror` and `:` said that all was done, and skipped refs](bug-unlisted-refs-skipped.md)
- [`verify` could call a right commit graph damaged](bug-verify-false-graph-damage.md)
- [`verify` called a repository sound that had lost an LFS object](bug-verify-misses-lost-lfs.md)
- [`verify` took the purge of a deleted repository for a loss of its LFS objects](bug-verify-overtaken-by-purge.md)
- [`verify` passed a damaged record whose bytes the index still had](bug-verify-skips-kept-record.md)
- [One refused push made `verify` call a lost repository sound](bug-verify-sound-after-refused-push.md)
- [`verify` called a fork sound whose inherited ref table was lost](bug-verify-young-fork.md)
- [Under a view with `|` or `{`, Git said "rejected" of a push that was made](bug-view-loses-its-label.md)

### Security

- **Partly fixed:** [One damaged spot on a disk still made a running server forget revocations](bug-damaged-root-forgets-revocations.md)
- **Partly fixed:** [The LFS uploads of a push went on after its repository was deleted](bug-lfs-push-outlives-repository.md)
- **Partly fixed:** [A revoked token worked again after the whole bucket was put back](bug-revocation-lost-with-bucket.md)
- **Partly fixed:** [Root gave a folder store's owner a file that it had not made](bug-root-gives-away-through-links.md)
- [A repository's administrator could waive a check that protects the server](bug-admit-expansion.md)
- [Access was checked when a request arrived, and acted on later](bug-checked-early-used-late.md)
- [A path with `..` took the Go client to another repository](bug-client-path-leaves-repository.md)
- [A server with a damaged disk forgot revocations in a restore of the bucket](bug-damaged-list-forgets-revocations.md)
- [A writer could take the default branch from a protected main](bug-default-branch-late.md)
- [A ref that had a protected ref's short name before the protection was still taken for it](bug-earlier-namesake.md)
- [An empty list allowed everything](bug-empty-list.md)
- [An escaped letter took a stranger past HAProxy to the metrics](bug-escaped-path-passes-proxy.md)
- [A restore during a fork removed the key that says how far the fork sees](bug-forked-key-removed.md)
- [`kedge repo gc` succeeded, and kept garbage that a push or a rival had saved meanwhile](bug-gc-outrun-by-a-push.md)
- [`kedge repo gc` succeeded, and kept what a deleted repository should have lost](bug-gc-silent-about-deleted.md)
- [The runbook for a committed secret ended with status 0, and the secret was still served](bug-gc-succeeds-with-secret-kept.md)
- [The byte 0xff hid a hostile submodule from the check](bug-gitmodules-ff.md)
- [A stranger could end a server with two messages to its gossip port](bug-gossip-echo-kills.md)
- [Given a folder that is no repository, an import published the one around it](bug-import-enclosing-repo.md)
- [A landing moved a branch that had a protected tag's name](bug-landing-on-a-namesake.md)
- [A late undelete, fork or creation brought back a repository that had been deleted](bug-late-creations.md)
- [A lost file named a fork's hidden parent to the fork's readers](bug-loss-names-the-parent.md)
- [After a merge, `kedge repo gc` again left a secret in a fork that had inherited it](bug-merge-hides-forks-garbage.md)
- [`kedge token` printed a token for every repository when it was asked for a narrow one](bug-mint-wider-than-asked.md)
- [A token with an id such as `token:7` could not be revoked by that id](bug-odd-id-cannot-be-revoked.md)
- [After an older index was put back, a revoked token worked, and a fork read private LFS objects](bug-older-index-opens-doors.md)
- [One repository decided the bytes of another's answers](bug-other-tenants-bytes.md)
- [Any writer could move a protected tag to a descendant](bug-protected-tag-moved.md)
- [A landing that waited for its turn was applied after its token's key had been removed](bug-queued-landing-outlives-key.md)
- [A slow reader could keep a secret from being purged](bug-reader-delays-purge.md)
- [A token whose key had been removed went on working in the requests that it held open](bug-removed-key-keeps-working.md)
- [A sweep deleted a stop of LFS uploads that had just been renewed](bug-renewed-stop-swept.md)
- [Calls between servers could be recorded and replayed](bug-replayed-call.md)
- [A revocation was confirmed and did nothing, and an early token could not be revoked](bug-revocation-that-did-nothing.md)
- [`kedge token revoke` said "Revoked" of a token with something before it](bug-revoke-takes-pasted-token-for-id.md)
- [`kedge repo gc` left a secret in a fork that had inherited it](bug-secret-stays-in-fork.md)
- [A tag could take the place of a protected branch](bug-shadowed-branch.md)
- [A token that an older build had narrowed to the view `refs*` listed more than its parent](bug-star-widens-an-older-token.md)
- [One token could pile up stops of LFS uploads, which each of its batches then listed](bug-stops-pile-up.md)

### Crashes and hangs

- [A few small requests took a server past 6 GB](bug-answers-fill-memory.md)
- [After a brief outage, requests waited a minute for each other's memory](bug-backlog-jams-memory.md)
- [Slow readers of an earlier position's bundle filled a server's memory](bug-bundles-of-many-refs.md)
- [A mapped file that was cut short ended the process](bug-cache-cut.md)
- [A checkpoint that could not be read was awaited for ever](bug-checkpoint-awaited-for-ever.md)
- [A fork could wait for its parent's checkpoint without a bound](bug-fork-waits-without-bound.md)
- [A primary with a full disk filled the memory of every other server](bug-full-disk-fills-peers.md)
- [The `gc` of a deleted parent of 32,768 forks seemed to hang](bug-gc-of-many-forks.md)
- [A requested `gc` could wait for its turn without a bound](bug-gc-waits-without-bound.md)
- [A small `.gitmodules` took minutes to check](bug-gitmodules-burns-cpu.md)
- [HEAD of a stream never returned](bug-head-of-a-stream.md)
- [Idle repositories kept all their small pushes in memory](bug-idle-repos-fill-memory.md)
- [An import of 2 million distinct tips slowed down without end](bug-import-of-many-tips.md)
- [Idempotency keys of repositories that were held open could exhaust a server](bug-keys-fill-memory.md)
- [A large landing panicked if nothing was left to upload when it was checked again](bug-landing-with-nothing-to-upload.md)
- [One large folder was read again for each of thousands of small ones](bug-large-folder-reread.md)
- [One late look stopped a repository's swaps, and a fleet without peers fell apart](bug-late-look-stops-swaps.md)
- [One client's large deletions starved another's new branches](bug-mass-deletions.md)
- [One push could hold every replica of its repository for 19 s, in the rule on namesakes](bug-namesakes-costly-to-judge.md)
- [One long entry of a tree was parsed again for each entry of another](bug-padded-mode-spins.md)
- [A padded object cost every later reader memory that nobody counted](bug-padded-stream.md)
- [A writer's own push id made a server spin for ever, and a shared refusal was written to](bug-push-id-spins.md)
- [Strangers and readers used up others' places, the bucket's bytes, and the disk for uploads](bug-readers-take-others-places.md)
- [Tiny restores of large forks took a server past six times its memory](bug-restores-fill-memory.md)
- [A starting server held every request for minutes if the store answered reads but not swaps](bug-starting-server-holds-requests.md)
- [One repository could stop the sweep of all, and a requested `gc` could lose its turn](bug-sweep-never-ends.md)
- [Putting an older index back could stop a repository's upkeep for good](bug-upkeep-stuck-after-restore.md)

### Other broken promises

- **Partly fixed:** [Collection can break a clone whose server can read the bucket but not write to it](bug-answer-that-cannot-be-marked.md)
- **Partly fixed:** [The backlog of a brief outage was turned away as an overload](bug-backlog-after-an-outage.md)
- **Open:** [A cache that cannot hold the indexes in use refuses requests](bug-cache-smaller-than-an-index.md)
- **Open:** [A busy server's drain closes, with no answer, requests that it had not yet read](bug-drain-drops-unread.md)
- **Open:** [Deletions that delete nothing are logged past every limit](bug-empty-deletions-pass-limits.md)
- **Open:** [`gc` can return while expired objects are still served](bug-gc-returns-with-garbage.md)
- **Open:** [A command of root's that is killed can leave a folder that the server cannot use](bug-killed-root-leaves-a-folder.md)
- **Partly fixed:** [An unanswered landing could apply long after the promised 30 s](bug-landing-outlives-its-lifetime.md)
- **Partly fixed:** [On a slow store, a server that reaches no peer can fail pushes](bug-no-peers-on-a-slow-store.md)
- **Open:** [A file that only the parent has lost stops all its forks](bug-parents-loss-stops-forks.md)
- **Open:** [On a folder store, a paused server can stop the other servers' pushes](bug-paused-writer-holds-folder-lock.md)
- **Partly fixed:** [A push by libgit2 or Dulwich failed behind a proxy that rewrites its URL](bug-redirect-behind-proxy.md)
- **Partly fixed:** [A server's wrong clock kept a secret, and nothing could overrule it](bug-servers-clock-puts-off-collection.md)
- **Partly fixed:** [On an overloaded machine, a fork of a busy repository can take over 15 s](bug-slow-forks-under-overload.md)
- **Partly fixed:** [A requested gc can take over 90 s amid faults](bug-slow-gc.md)
- **Partly fixed:** [One owner's slow receivers stopped another's large deliveries](bug-slow-hooks-take-the-room.md)
- **Partly fixed:** [On a slow store, healthy servers gave up on each other and broke off pushes](bug-slow-store-makes-rivals.md)
- **Partly fixed:** [A requested sweep takes seconds for each repository that has garbage](bug-slow-sweep.md)
- **Open:** [A writer can push a tree that no client can check out](bug-tree-that-cannot-be-checked-out.md)
- **Open:** [A force-push cannot be undone once its repository has been deleted and the name used again](bug-undo-after-undelete.md)
- [A link with a NUL in it kept a commit from being archived](bug-archive-of-a-link-with-nul.md)
- [One large damaged LFS object kept the sound ones of its batch from being fetched](bug-batch-waits-for-damaged.md)
- [An overloaded server answered the API in plain text, and the commands blamed `--server`](bug-busy-is-not-json.md)
- [A page of another file's records passed in the cache](bug-cache-crc-of-a-clients-records.md)
- [Damage that came and went stayed in the cache, and no repair found it](bug-cache-keeps-passing-damage.md)
- [No server started on Ceph](bug-ceph-if-match.md)
- [The check of a new connection failed on stores that had worked, and hid a refusal](bug-check-of-a-connection-misreads-the-store.md)
- [An upgraded server with no clients shut the earlier ones out of repositories](bug-checkpoint-shuts-out-earlier-build.md)
- [The checksums of mapped files were in no budget](bug-checksums-in-no-budget.md)
- [A repository with a million distinct tips could not be cloned](bug-clone-of-many-tips.md)
- [A cold server answered a fetch with a whole clone](bug-cold-haves.md)
- [A server whose disk refused its copy read the bucket for as long as it was in demand](bug-copy-on-a-refusing-disk.md)
- [A history of many landings could not be paged through the guide's proxies](bug-cursor-too-long-for-proxies.md)
- [A server took its own store for another, and broke off a clone](bug-cut-off-check-finds-another-store.md)
- [A clone failed if the disk damaged the index of a pack that had been swept](bug-damaged-index-of-swept-pack.md)
- [A gateway's timeout failed every deletion of many keys](bug-deletion-behind-a-gateway.md)
- [SIGTERM failed a running `gc`, `verify` or `sweep`](bug-drain-ends-jobs.md)
- [A peer said that it had written an earlier build's list of files in use, and had not](bug-earlier-builds-list-not-written.md)
- [Every server that was in demand copied the large blobs](bug-every-server-copies-large-blobs.md)
- [Branches did not expire in a repository that was pushed to seldom but steadily](bug-expiry-never-due.md)
- [An interrupted request began the retention window of an idle repository again](bug-failed-read-begins-a-window-again.md)
- [When a paused committer woke, pushes through other servers could take over a second](bug-failover-over-a-second.md)
- [A busy repository's first fork took over 15 s once writes were 200 ms late](bug-fork-waits-for-the-primary.md)
- [A cache that was full for a moment stopped copying for ten minutes](bug-full-cache-pauses-the-copy.md)
- [Very small and very busy repositories kept their garbage for ever](bug-garbage-never-collected.md)
- [A `gc` through a healthy server failed if the primary could not write to the bucket](bug-gc-fails-with-its-primary.md)
- [`kedge repo gc` wrote no notes for the LFS objects of a repository that was undeleted](bug-gc-notes-only-the-living.md)
- [A clone was cut off if the disk was damaged under a large blob whose pack had been swept](bug-held-blob-damaged.md)
- [The history of a branch with many landings could not be listed](bug-history-of-many-landings.md)
- [A backup with one large merge could not be imported](bug-import-large-merge.md)
- [An import made parts that it did not need, and gave up on a folder that had moved](bug-import-parts-needless-or-missing.md)
- [Any writer could make a repository's backups fail to import](bug-import-ref-clashes.md)
- [One ref that was in another's way stopped every later import](bug-import-stuck-on-a-clash.md)
- [Under a limit of a few bytes on pushes, a landing got no answer](bug-landing-under-a-tiny-limit.md)
- [A slow store could never delete a thousand keys](bug-large-deletion-on-a-slow-store.md)
- [A late write replaced a newer list of the files that clones were reading](bug-late-list-of-files.md)
- [Git LFS did not work through `URL/active`](bug-lfs-through-the-active-view.md)
- [After a loss in a parent with many forks, pushes to them got no answer](bug-many-forks-hang-on-a-loss.md)
- [Pushes timed out if only some reads of the store had an object's metadata](bug-metadata-on-some-reads.md)
- [Large requests were cut off in a line for memory that was moving](bug-moving-line-for-memory-refused.md)
- [A cold server that was in demand built no copy](bug-never-warms.md)
- [With the guide's settings, nginx failed pushes and clones in every rolling restart](bug-nginx-fails-rolling-restart.md)
- [A refusal advised an option that Git ignores, and an old depth-1 clone uploaded its whole tree](bug-no-thin-advice.md)
- [An answer from before an outage passed for the store's return, and requests took 18 s](bug-old-answer-restarts-the-outage.md)
- [Refs could not be listed at a position after 250,000 had changed](bug-old-positions.md)
- [One repository's lost file failed the list of all, and so the backup of all](bug-one-loss-stops-the-list.md)
- [After a brief outage, one tenant's jam had the others' requests refused](bug-one-tenants-jam.md)
- [Git's requests for the owner `peer` were taken for calls between servers](bug-owner-named-peer.md)
- [A restore's pause could fail a landing](bug-pause-fails-landings.md)
- [A server took its own pause for an outage of storage](bug-pause-taken-for-outage.md)
- [A server with no peers never landed a push, and a committer could pause for too long](bug-peerless-server-starves.md)
- [A primary could take its own swap for another server's](bug-primary-replaced-by-itself.md)
- [A repository that had just been made public was refused](bug-public-but-refused.md)
- [A purge broke off an LFS download that had begun](bug-purge-breaks-lfs-download.md)
- [A purge broke off a push, a fork or an undelete that used the name again](bug-purge-breaks-off-a-push.md)
- [A push from a clone with over 100,000 shallow commits was called malformed](bug-push-limits.md)
- [Forks that waited for a checkpoint outlasted an outage of storage by up to 30 s](bug-queued-forks-outlast-an-outage.md)
- [Large pushes, and reads of the limits, ended one by one in an outage](bug-queued-pushes-outlast-an-outage.md)
- [A server that started on a full store blamed its credentials](bug-quota-taken-for-wrong-credentials.md)
- [A limit on requests made a repository with many LFS objects impossible to back up](bug-rate-limit-ends-export.md)
- [The read before an acknowledgement could starve, and had no bound](bug-reads-before-acknowledging.md)
- [Pushes that a limit refused were logged, and used up the owner's room](bug-refusals-fill-the-owner.md)
- [The objects of a refused landing were served, if they were over 1 MiB](bug-refused-landing-served.md)
- [A clone from a healthy server failed when another server died](bug-relayed-clone-breaks.md)
- [A `gc` failed when another server died](bug-relayed-gc.md)
- [A fork that was made during its ancestor's damage acknowledged no push after the repair](bug-renewed-copies-hang-a-fork.md)
- [Repeated uploads of one LFS object held up other clients' pushes](bug-repeated-lfs-uploads-hold-up-pushes.md)
- [A repository that was larger than one push could not be restored](bug-restore-sends-all-history.md)
- [After an upgrade, a server that was given `--full-copies` did not start](bug-retired-flag-stops-server.md)
- [An export by root left files in a folder store that its server could not open](bug-root-owns-files-in-folder.md)
- [A push to unlisted refs did not always work the second time](bug-second-try-refused.md)
- [A push was taken for a copy of another at the same URL](bug-shared-label-stops-a-push.md)
- [Slow clones were cut off for memory that they could do without](bug-slow-clones-fill-memory.md)
- [On a slow store that closes each connection, a server never got past its checks](bug-slow-closing-store.md)
- [Any writer could keep a restore from being made, by sending landings slowly](bug-slow-landing-voids-a-restore.md)
- [An upload to the store over a slow link was cut off as stalled](bug-slow-link-to-store.md)
- [After an outage, a slow store was never used again](bug-slow-store-never-recovers.md)
- [Five owners' huge webhook bodies filled the heap, and another's requests were cut off](bug-spare-room-fills-the-heap.md)
- [A released copy of a hold charged an owner for a stranger's fork](bug-stale-copy-charges-owner.md)
- [A server that had stood in for the committer rewrote a busy repository, and pushes waited for seconds](bug-stand-in-rewrites-a-busy-repository.md)
- [A server that could not start did not say why](bug-start-hides-its-cause.md)
- [In a long outage, an overloaded server took 20 s to refuse a request](bug-start-waits-out-a-long-outage.md)
- [A clone that was read steadily at 5 to 20 KB/s was cut off](bug-steady-reader-cut.md)
- [A few readers that had stopped kept their owner's other agents out for 11 minutes](bug-stopped-readers-keep-others-out.md)
- [Stops of LFS uploads could stay in the bucket for ever](bug-stops-never-swept.md)
- [A request failed with its check of `cluster/id`, though later checks had passed](bug-stuck-check-of-the-store.md)
- [A token whose subject has `<` could not commit or land](bug-subject-is-no-name.md)
- [A requested sweep went on for minutes in a long outage](bug-sweep-outlasts-an-outage.md)
- [During a sweep, a second long job of upkeep got no processor](bug-sweep-starves-long-jobs.md)
- [Two servers with slow reads broke off pushes to the healthy ones](bug-two-slow-committers.md)
- [A record that no write could mend made every push hang, and nothing named it](bug-unmended-record-hangs-pushes.md)
- [Requests that waited for memory from the first second of an outage were refused](bug-wait-before-an-outage-is-noticed.md)
- [Using a deleted repository's name again dropped its undelivered events](bug-webhook-name-reuse.md)
- [An event was never delivered if its commit woke no sender](bug-webhook-not-woken.md)
- [One owner's silent receivers stopped everyone's webhooks, and a pause never reset](bug-webhook-starvation.md)

### Tests

- **Partly fixed:** [The simulated fleet exceeded a ceiling now and then](bug-fleet-test-fails-now-and-then.md)
- [A new alert had no advice, so a test failed](bug-alert-without-advice.md)
- [Tests of the benchmark offered more than a starved server can do](bug-bench-tests-overloaded-servers.md)
- [A cold clone read some blocks twice, which failed a test now and then](bug-blocks-read-twice.md)
- [`TestDoor` could not tell when an entry had left](bug-door-test-misses-an-entry-that-left.md)
- [`TestDoor` raced the deletion that it held](bug-door-test-races-its-deletion.md)
- [A test of draining failed when the machine stalled for a second](bug-drain-test-met-a-stall.md)
- [A drill's faults killed the only collection that it had time for](bug-drill-lost-its-only-collection.md)
- [A test expected an export to fail that could still succeed](bug-export-test-expected-a-loss.md)
- [The fault check no longer noticed a panic](bug-fault-check-misses-panics.md)
- [An import gave up when a push was refused with "try again shortly"](bug-import-gave-up-in-an-outage.md)
- [Tests of import, export and collection could fail with nothing wrong](bug-import-test-bound.md)
- [A test waited 90 s for an import that did nothing](bug-import-test-waited-in-vain.md)
- [The lab's client did not answer a challenge to a POST](bug-lab-client-ignores-late-challenge.md)
- [A newcomer fought the committer of a crowd whenever one swap was late](bug-newcomer-fights-a-late-committer.md)
- [Two planted bugs were caught only by luck](bug-rare-planted-bugs.md)
- [A test said that a server did not follow again, though it did](bug-rest-test-miscounts.md)
- [A test of revocations restored the bucket while a server was reading it](bug-revocation-test-raced-its-restore.md)
- [The fault check gave a drain ten minutes, and killed it after 45 s](bug-rig-outwaits-no-drain.md)
- [A new route had no attack, so a test failed](bug-route-without-an-attack.md)
- [The README's command for the tests could fail for its total time alone](bug-test-command-runs-out-of-time.md)
- [A test damaged a file in a way that the race detector took for a race](bug-test-damages-a-layer-unlocked.md)
- [A test's proxy cut off a push's answer now and then](bug-test-proxy-cuts-answers.md)
- [Tests of unsent bodies, and of the cluster, could fail after a stall](bug-tests-after-a-stall.md)
- [Tests took a server with no processor for one that hangs](bug-tests-counted-starved-time.md)
- [Tests failed because the machine was slow, or stood still](bug-tests-on-a-slow-machine.md)
- [Two tests could pick one port, and take each other's process for their own](bug-tests-share-a-port.md)
- [A test's unaware server sometimes saw the purge](bug-unaware-server-saw-the-purge.md)

### Attempts to break the fixes

- [An independent check of import, export and the commands](checked-admin.md)
- [An independent check of the fixes for another file's bytes](checked-another-files-bytes.md)
- [An independent check of the fixes to the API, protections, revocation and webhooks](checked-api.md)
- [Independent testers of the whole system, and of each of the last fixes](checked-by-testers.md)
- [An independent check of seven fixes: clocks, revocations, unread requests and others](checked-clocks-and-unread.md)
- [An independent check of the copy that demand builds, and of seven other fixes](checked-copies-and-marks.md)
- [An independent check of the door's test, three late fixes, and the tests that promises name](checked-door-and-named-tests.md)
- [An independent check of forks, and of what holds a file against a sweep](checked-forks.md)
- [An independent check of fourteen fixes that had not been staged](checked-fourth-fixes.md)
- [An independent check of the last fixes to LFS, revocation, views and the client](checked-fronts.md)
- [An independent check of the rest of the operator's guide](checked-guide-rest.md)
- [An independent check of the fixes to packs' indexes, copies, stops, lists of files, `verify` and restores](checked-indexes-and-kept-records.md)
- [An independent check of forgotten keys and of checked connections](checked-keys-and-pools.md)
- [An independent check of the label in a push's URL](checked-labels.md)
- [An independent check of the last fixes](checked-last-fixes.md)
- [The testers' last leads](checked-last-leads.md)
- [An independent check of late requests and of a push's listing](checked-late-requests.md)
- [An independent check of the later fixes to committing](checked-later-commit-fixes.md)
- [An independent check of the later fixes to upkeep](checked-later-upkeep-fixes.md)
- [An independent check of linking only what has been seen](checked-linking.md)
- [An independent check of the newcomer that leaves a crowd alone](checked-newcomer.md)
- [An independent check of the fixes to objects, fetches and running answers](checked-objects.md)
- [An independent check of the operator's procedures](checked-operations.md)
- [An independent check of three fixes for outages, and two for labels](checked-outages-and-labels.md)
- [An independent check of the fixes to peers and to the store's answers](checked-peers-and-bucket.md)
- [An independent check of a restore's consent](checked-restore-consent.md)
- [An independent check of the checksums of temporary files, and of what earlier checks suspected](checked-sealed-bytes-again.md)
- [An independent check of the fixes for sealed bytes, and of four others](checked-sealed-bytes.md)
- [An independent check of the fixes that earlier checks made](checked-second-fixes.md)
- [An independent check of tests that were changed for a starved machine](checked-starved-tests.md)
- [An independent check of changed tests](checked-strictness.md)
- [An independent check of the quicker sweep and the longer backlog](checked-sweep-and-backlog.md)
- [An independent check of changed and removed tests](checked-tests.md)
- [An independent check of the fixes that nobody else had read](checked-third-fixes.md)
- [An independent check of the fixes to upkeep and to a replica's memory](checked-upkeep.md)
- [An independent check of large landings, remembered tags and a landing's wait](checked-uploads-and-tags.md)
- [Faults that had been described, but never staged](faults-without-a-script.md)
