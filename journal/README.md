# Journal

One file for each key decision, measurement, review and bug: the problem, the options with their numbers, the wrong guesses,
and the choice. Figures are as they were measured then, often on a busy machine.
[docs/performance.md](../docs/performance.md) has the present ones.

## Read these first

1. [Who commits: racing, announcing or forwarding](decisions/commit-designs.md)
1. [One way to commit, as a state machine](decisions/one-way-to-commit.md)
1. [Which requests read the index](decisions/confirming-reads.md)
1. [Ref tables: our own small format, not pebble's sstable](decisions/ref-tables.md)
1. [What a push is shown](decisions/push-listing.md)
1. [Stored bytes are read on demand, through one cache](decisions/one-cache.md)
1. [Collection that never takes what someone still needs](decisions/collection.md)
1. [The default branch is stored in sealed segments](decisions/segments.md)
1. [Forks share pins, which shrink in place](decisions/pins.md)
1. [Flow control counts what is used, and classifies nothing](decisions/flow-control.md)
1. [A simulation of the servers, and what it found](decisions/simulation.md)

This page lists [the decisions that stand](#decisions). [The index](INDEX.md) has those that were replaced, and the
[measurements](INDEX.md#measurements), [reviews](INDEX.md#reviews) and [bugs](INDEX.md#bugs).

Entries from before 2027 use the words of their time: *copy* for replica, *foretell* for prewrite, *freight* for large
blobs, *skeleton* for partial pack, *haul* for range read, *marks* for bitmaps, and *tour* for the sweep of all repositories.

## Adding an entry

This page and the index are generated from the entries and from `lab/journal/head.txt`. Run these at the top of the repository:

| command | what it does |
|---|---|
| `go run ./lab/journal` | Writes both again. Run it after you add an entry, and to resolve a merge conflict in either. |
| `go run ./lab/journal fixed NAME` | Marks `bugs/open/NAME.md` fixed, moves it to `bugs/fixed/`, rewrites every link to it, and writes both. |

An entry's first line is its title, `# ...`. Its third line says where it is listed:

| folder | third line |
|---|---|
| `decisions/`, `measurements/` | `Topic: the log.` or `Topic: upkeep (replaced).` A decision that is `(replaced)` or `(mostly replaced)` moves to the index. The topics are the headings below. An entry with none is listed under "Other". |
| `reviews/` | Anything. These are independent checks, most of them attempts to break a fix. |
| `bugs/open/`, `bugs/fixed/` | `2027-01-05. **Open.** Class: lost data.` The status is `Open`, `Partly fixed` or `Fixed`, or for what proved no bug, `The contract` or `Outside the model`. The classes, worst first: `lost data`, `wrong answer`, `security`, `crash or hang`, `broken promise`, `test`. |

A bug's entry says how it showed, its cause, its fix and its test. Those that are open or only partly fixed are the known issues.

## Decisions

#### The log

1. [In a large fleet, a request waits for few machines](decisions/a-request-waits-for-few-machines.md)
1. [Direct reads in a burst gained nothing, and two small savings stay](decisions/bursts-read-directly.md)
1. [A busy receiver's packs follow its record](decisions/bytes-leave-the-log.md)
1. [The log's two ceilings](decisions/ceilings-of-the-log.md)
1. [Checks and waiting landings are rows in the tables of refs](decisions/checks.md)
1. [Who commits: racing, announcing or forwarding](decisions/commit-designs.md)
1. [Which requests read the index](decisions/confirming-reads.md)
1. [Pushes begin on credit](decisions/credits.md)
1. [A server that has announced does not race while the log moves](decisions/crowds.md)
1. [Eight servers read the index for themselves](decisions/direct-reads.md)
1. [A rollback that is noticed stops the service](decisions/fence.md)
1. [A fetch uses its listing's read](decisions/fetch-after-its-listing.md)
1. [Where the servers' processors go, and what waking threads costs](decisions/fewer-wake-ups.md)
1. [A first push presumes that there is no log](decisions/first-push.md)
1. [Five thousand pushes a second](decisions/five-thousand.md)
1. [Format 5 reads format 4 in place, and later formats wait for a level](decisions/format-level.md)
1. [A cold clone learns its hash with no read](decisions/hash-of-a-cold-clone.md)
1. [An imported log skips the positions of the old one](decisions/imported-positions.md)
1. [Landing: the server merges, many changes to one entry](decisions/landing.md)
1. [Deleted names are forgotten by age, never to make room](decisions/large-deletions.md)
1. [Splitting the largest types](decisions/large-types.md)
1. [Entries that land late](decisions/late-entries.md)
1. [Every change names a position, and the log judges it](decisions/late-requests-in-format-7.md)
1. [A server with no peers announces at once, and reads less](decisions/lone-servers.md)
1. [Each writer looks for its file after the swap](decisions/looking-after-the-swap.md)
1. [The loop near its floor](decisions/loop-at-its-floor.md)
1. [The merge queue is drawn by the log, and searches beside its chain](decisions/merge-queue.md)
1. [A push of a few megabytes stays in memory, and takes three steps](decisions/modest-pushes.md)
1. [A call that destroys or publishes names what it has seen, and a position always binds](decisions/name-what-was-seen.md)
1. [One spelling of a name: the log in lower case decides](decisions/names-in-another-case.md)
1. [Three hundred servers that cannot reach each other](decisions/no-peers.md) (corrected by [a later entry](decisions/crowds.md))
1. [No Git request is relayed](decisions/no-relays.md)
1. [One door to a repository](decisions/one-door.md)
1. [Only formats 8 and 9 are written, and an older bucket is raised by the first server](decisions/one-format.md)
1. [One end for each wait, and one judge of landings](decisions/one-judge-of-landings.md)
1. [One identity for a request, and one table of receipts](decisions/one-table-of-receipts.md)
1. [One way to commit, as a state machine](decisions/one-way-to-commit.md)
1. [One place that gives up on storage](decisions/outages.md)
1. [A sender seals a parcel once, and withdraws no call](decisions/parcels.md)
1. [What a quiet push, a first push and a fork wait for](decisions/quiet-push-reads.md)
1. [The replica only reads, and a proposer above it writes](decisions/reader-and-proposer.md)
1. [Under load, receivers write the records](decisions/receivers-write-records.md)
1. [When the committer begins a record](decisions/record-pacing.md)
1. [Record what has landed, and never infer it from content](decisions/record-what-landed.md)
1. [A push's redirect must read](decisions/redirect-at-once.md)
1. [Restoring goes forward](decisions/restoring-forward.md)
1. [A deletion is hard to make by accident, and easy to undo](decisions/safe-deletions.md)
1. [Beyond its share, a server has a peer read the index](decisions/shared-reads.md)
1. [A waiting revert looks for traces of its change in every later commit](decisions/stale-reverts.md)
1. [A full store costs credit, and dials are bounded](decisions/store-credit.md)
1. [A confirmed write is trusted](decisions/trusted-writes.md)
1. [A deleted repository is kept in its name's log, and undeleting is a fork](decisions/undelete.md)
1. [Which of the loop's waits can be hidden](decisions/waits-in-series.md)
1. [Late refusals were posts, and a push has no large cost left to cut](decisions/what-an-overload-costs.md)
1. [What the loop costs, and why each row still misses](decisions/what-the-loop-costs.md)

#### Refs and objects

1. [The active view](decisions/active-view.md)
1. [A cold server's long reads no longer crawl](decisions/cold-long-reads.md)
1. [Long listings are compressed ahead of time](decisions/compressed-listings.md)
1. [What a small push costs a server](decisions/cost-of-a-push.md)
1. [`--deepen` counts as Git does, and spares what the client is known to hold](decisions/deepen.md)
1. [Derived files go through the log](decisions/derived-files.md)
1. [A far fetch copies what the primary prepared, and a restart does not hash again](decisions/far-fetches.md)
1. [A fetch sends no more than stock Git's server does](decisions/fetch-sizes.md)
1. [Filters for the history of a file, and for each pack](decisions/filters.md)
1. [Flow control counts what is used, and classifies nothing](decisions/flow-control.md)
1. [`.gitmodules` is read as every build of Git reads it](decisions/gitmodules.md)
1. [Each pack has its own commit graph, in its index](decisions/graphs-in-packs.md)
1. [Checking a push in time proportional to its size](decisions/ingest.md)
1. [A push is shown the commit that its writer cloned](decisions/late-agents.md)
1. [Listing 100,000 tags at every fetch](decisions/long-listings.md)
1. [A connection with no request is only a socket](decisions/new-connections.md)
1. [Refuse what hurts a client, not what `git fsck --strict` dislikes](decisions/object-checks.md)
1. [A snapshot pack's bytes are checked by the cache alone](decisions/one-check-of-a-snapshot.md)
1. [One rule for pruning](decisions/one-rule-for-pruning.md)
1. [What gives way at ten times the load](decisions/overload.md) (its lanes are replaced)
1. [Stored packs: an index that rides along, and the depth rule](decisions/pack-format.md)
1. [What a push is shown](decisions/push-listing.md)
1. [Reading a repository that has had a day of pushes](decisions/reading-a-day.md)
1. [CI's reads wait side by side, and take the snapshot pack first](decisions/reads-of-ci.md)
1. [Ref tables: our own small format, not pebble's sstable](decisions/ref-tables.md)
1. [Making each route keep to flow control](decisions/route-costs.md)
1. [The default branch is stored in sealed segments](decisions/segments.md)
1. [Serving fetches and clones](decisions/serving-fetches.md)
1. [A repository has either hash, and an id knows which](decisions/sha256.md)
1. [The snapshot pack is read by blocks, and kept in layers](decisions/snapshot-layers.md)
1. [Depth-1 clones come from a snapshot pack](decisions/snapshot-pack.md)
1. [A large tree's trees are published before its blobs](decisions/trees-first.md)
1. [Listing the refs that a push was refused for](decisions/unlisted-refs.md)
1. [A waiver covers clients, never the server](decisions/waivers.md)

#### Upkeep

1. [A day's collection that ends](decisions/a-day-collected.md)
1. [The audit trail is files outside the log, written before events expire](decisions/audit-trail.md)
1. [Building a whole day, and collecting half of it](decisions/collecting-a-day.md)
1. [Collection that never takes what someone still needs](decisions/collection.md)
1. [Repacks search for deltas, and the order rule replaces the depth rule](decisions/delta-search.md)
1. [The packs of a burst are folded after it ends](decisions/folds-after-a-burst.md)
1. [Large blobs are written once more, and then left alone](decisions/freight.md)
1. [An intent is never refused](decisions/intents.md)
1. [A repository's identity is its lineage](decisions/kin.md)
1. [No late write undoes a purge, and a purge takes LFS objects](decisions/late-writes-and-purges.md)
1. [A delta that loses its base rests on its nearest kin](decisions/lost-bases.md)
1. [Collection marks from the packs' graphs, and copies only what has garbage](decisions/marking-by-graphs.md)
1. [One function says what upkeep runs when](decisions/one-scheduler.md)
1. [Upkeep plans every pack by the cache, and leaves what does not fit](decisions/packs-fit-the-cache.md)
1. [Finding a lost index, and what a copy has lost](decisions/proof-of-a-copy.md)
1. [A purge is a ban, and then the collection that we already had](decisions/purge.md)
1. [Repacks get an allowance](decisions/repack-allowance.md)
1. [A repack has a budget, and beyond it only copies](decisions/repack-budget.md)
1. [A repair, a rescue and `verify` say "done" only with proof](decisions/repairs-need-proof.md)
1. [A withheld LFS object goes through stages, and no change ends its mark](decisions/stages-of-a-withheld-object.md)
1. [Age is counted in ticks of one counter](decisions/ticks.md)
1. [Temporary files are checked, or the work is done twice](decisions/untrusted-scratch.md)
1. [Upkeep as one queue of jobs](decisions/upkeep-queue.md)
1. [Upkeep: one rule for merging, one budget, and an import that is rewritten once](decisions/upkeep-rules.md)
1. [What a mirror has dropped moves to a pack that only administrators read](decisions/withheld-pack.md)

#### Storage and the cluster

1. [A copy of the bucket is a sound bucket after every write](decisions/bucket-copy.md)
1. [The bucket: options as arguments, drivers and wrappers](decisions/bucket-layers.md)
1. [One identity of the store, and connections that outlast a burst](decisions/checked-connections.md)
1. [A copy replaces a key only with one that follows from its own](decisions/copy-never-gets-worse.md)
1. [A server's own demand decides what it reads](decisions/demand-decides-what-is-read.md)
1. [Failover and partitions in a large fleet](decisions/failover-in-a-fleet.md)
1. [A server fits its machine, and upkeep borrows no disk](decisions/fitting-the-machine.md)
1. [A fold makes nobody wait, and a cold push waits for its bases together](decisions/folded-objects.md)
1. [In a folder, readers sync too](decisions/folder-bucket.md)
1. [Gossip sends its backlog at once, and resting is no news](decisions/gossip-rounds.md)
1. [In a crowd, requests borrow from keepers](decisions/keepers.md)
1. [A server with no peers reads whole stripes, and the snapshot pack first](decisions/lone-servers-on-real-history.md)
1. [Many small repositories: fewer requests, and no key that the whole fleet reads](decisions/many-repositories.md)
1. [Membership: gossip proposes, a ping decides](decisions/membership.md)
1. [A newcomer to a large fleet takes no role at first](decisions/newcomers.md)
1. [Abort no upload for its age, and read the store's rules](decisions/no-abort-by-a-clock.md)
1. [Stored bytes are read on demand, through one cache](decisions/one-cache.md)
1. [One connection to each peer, inside TLS](decisions/peer-calls.md)
1. [A request's time is cut twice, and its trace is made from that](decisions/phases.md)
1. [Waiting by progress, not by the clock](decisions/progress.md)
1. [A copy takes no server or write until it is promoted](decisions/promote.md)
1. [A remote server takes no role](decisions/remote-servers.md)
1. [A replica that nobody uses stops following](decisions/resting.md)
1. [Timeouts stretch while several peers are slow](decisions/slow-peers.md)
1. [Split servers on a slow store](decisions/slow-store.md)
1. [Silence is no reason to ask again](decisions/spare-requests.md)
1. [The stand-in store: honest about durability, time and space](decisions/stand-in-store.md)
1. [The storage client: cheap reads, single swaps, and a probe that catches a bad store](decisions/storage-client.md)
1. [A server refuses a store that lists out of order, or lets a missing key match](decisions/unfit-stores.md)
1. [Every request signs its body's SHA-256](decisions/upload-checksums.md)
1. [What a restart with empty disks waits for](decisions/what-a-restart-waits-for.md)

#### Around Git

1. [One path for the administrative commands](decisions/admin-commands.md)
1. [The TypeScript and Python clients are generated as they are built](decisions/api-clients.md)
1. [Attributes are heeded, and merges follow the renames that are certain](decisions/attributes.md)
1. [A parent that is forked often is folded often](decisions/cheap-forks.md)
1. [The console's live pages poll, and every list says where it ends](decisions/console-tells.md)
1. [The console renders hostile text on a leash, and keeps no history](decisions/console.md)
1. [Patches have Git's hunks](decisions/diffs.md)
1. [A sparse checkout downloads its folders, and the rim around them](decisions/folder-filter.md)
1. [Grep shows the matcher only the lines that have a clue](decisions/grep.md)
1. [Idempotency keys are part of the log's state](decisions/idempotency.md)
1. [A clone of our own, which needs nothing new of the server](decisions/kedge-clone.md)
1. [Whose key it is, how long it lasts, and who pays for it](decisions/key-ownership.md)
1. [Know the submodules](decisions/know-the-submodules.md)
1. [The log names LFS objects, in tables that no replica loads](decisions/lfs-catalog.md)
1. [Which LFS objects a fork sees, and how a damaged one is repaired](decisions/lfs-forks-and-repair.md)
1. [Only a change gives an LFS object to a reused name](decisions/lfs-private-uploads.md)
1. [Limits on owners and tokens: one table, and tallies that are mostly never written](decisions/limits.md)
1. [A lost file is named, stops pushes, and can be put back](decisions/lost-files.md)
1. [Merging as Git does, or not at all](decisions/merging.md)
1. [A mirror destroys nothing](decisions/mirror-destroys-nothing.md)
1. [A mirror's pass is a plan that is judged whole](decisions/mirror-plan.md)
1. [A token can lack the right to create repositories](decisions/no-create.md)
1. [A subject's revocation and an owner's suspension are entries of the list of revocations](decisions/offboarding.md)
1. [One meaning for a prefix](decisions/one-meaning-for-a-prefix.md)
1. [One value says when a request began](decisions/one-origin.md)
1. [Forks share pins, which shrink in place](decisions/pins.md)
1. [Public keys, and one file that tells a wrong secret](decisions/public-keys.md)
1. [Links never lead to plain HTTP by a guess](decisions/public-url.md)
1. [How a push's POST learns the position of its listing](decisions/push-position.md)
1. [A change cannot choose how it is shown](decisions/reviewer-sees-the-truth.md)
1. [Revocations are looked up on disk, and limited by a rate](decisions/revocation-exact.md)
1. [Revocations are refs, pushed to all servers and polled only while in use](decisions/revocation.md)
1. ["Revoked" is said only with proof](decisions/revoked-with-proof.md)
1. [A second `kedge repo restore` changes nothing](decisions/second-restore.md)
1. [The slow routes, and a benchmark of all of them](decisions/slow-routes.md)
1. [What the API will not overwrite](decisions/stale-base.md)
1. [A removed key, a revocation and `nbf` bind at once](decisions/tokens-mean-what-they-say.md)
1. [Usage is a listing of the bucket](decisions/usage.md)
1. [Webhooks: a cursor in the log, and a marker for each hook](decisions/webhooks.md)

#### The code

1. [A tree that shows the design, in the field's words](decisions/layout-and-words.md)
1. [The manual has the common case, and the reference has the rest](decisions/short-manual.md)

#### Checking

1. [A table of attacks, judged by an innocent client](decisions/abuse.md)
1. [Drills for the mishaps behind the bugs of 2027-01-05](decisions/drills-for-mishaps.md)
1. [Why the fault check missed a dozen faults, and the drills that find them](decisions/drills.md)
1. [Testing the server from outside](decisions/end-to-end.md)
1. [Every seed of the simulation replays exactly](decisions/exact-replays.md)
1. [The fault check](decisions/fault-check.md)
1. [A load generator that checks everything and stays out of the way](decisions/load-generator.md)
1. [CI runs its jobs from one queue](decisions/one-queue-of-tests.md)
1. [Whether a repository is quiet is read from its log](decisions/quiet-is-read-from-the-log.md)
1. [Histories for the benchmark: real ones, and generated ones of real shape](decisions/real-histories.md)
1. [A simulation of the servers, and what it found](decisions/simulation.md)

#### Other

1. [Blame, ranges, globs and LFS content, without a clone](decisions/blame-and-ranges.md)
1. [A mirror tells Git of few tips](decisions/mirror-lag.md)
1. [A mirror whose ownership is in the log](decisions/mirror.md)
1. [One webhook for an owner](decisions/shared-hooks.md)
