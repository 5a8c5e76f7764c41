# Journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and the choice. Figures
are as they were measured then, often on a busy machine. [docs/performance.md](../docs/performance.md) has the present ones.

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
- [Sweeping the packs at every read of a request, and what that found](swept-under-a-reader.md)
- [A simulation of the servers, and what it found](simulation.md)
- [A simulated fleet, and what it used before the block cache](fleet-simulation.md)
- [Whether a repository is quiet is read from its log](quiet-is-read-from-the-log.md)
- [Testing the server from outside](end-to-end.md)
- [A security review of every route](security-review.md)
