# Journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and the choice. Figures
are as they were measured then, often on a busy machine. [docs/performance.md](../docs/performance.md) has the present ones.

Entries from before 2027 use the words of their time: *copy* for replica, *foretell* for prewrite, *freight* for large
blobs, *skeleton* for partial pack, *haul* for range read, *marks* for bitmaps, and *tour* for the sweep of all repositories.

## The log

- [Who commits: racing, announcing or forwarding](commit-designs.md)
- [When the committer begins a record](record-pacing.md)
- [Which requests read the index](confirming-reads.md)
- [Writing a push's record before the push is submitted](foretelling.md)
- [Three hundred servers that cannot reach each other](no-peers.md)
- [A push that a cold server relays](relayed-pushes.md)
- [Entries that land late](late-entries.md)
- [Telling a restored log from the one that it replaced](restored-logs.md)
- [One place that gives up on storage](outages.md)

## Refs and objects

- [Ref tables: our own small format, not pebble's sstable](ref-tables.md)
- [What a push is shown](push-listing.md)
- [Listing the refs that a push was refused for](unlisted-refs.md)
- [Listing 100,000 tags at every fetch](long-listings.md)
- [Stored packs: an index that rides along, and the depth rule](pack-format.md)
- [Checking a push in time proportional to its size](ingest.md)
- [Refuse what hurts a client, not what `git fsck --strict` dislikes](object-checks.md)
- [`--deepen` counts as Git does, and never cuts what the client holds](deepen.md)
- [Serving fetches and clones](serving-fetches.md)
- [Shallow clones for little more than their SHA-1](sending-less.md)
- [Where the CPU and the heap go](cpu-and-heap.md)
- [Why pushes stalled in long runs](long-runs.md)
- [What gives way at ten times the load](overload.md)
- [A request that waits holds no place](slow-clients.md)
- [A small request that proves costly changes lanes](costly-requests.md)

## Upkeep

- [Collection that never takes what someone still needs](collection.md)
- [A replaced pack stays only while all its objects exist](replaced-packs.md)
- [When to merge packs](merge-policy.md)
- [Large blobs are written once more, and then left alone](freight.md)
- [Filling the cache: buffers and pwrite, not a writable mapping](cache-downloads.md)
- [What 30 GB showed](cold-rebuild.md)
- [An intent is never refused](intents.md)
- [Temporary files are checked, or the work is done twice](untrusted-scratch.md)

## Storage and the cluster

- [The storage client: cheap reads, single swaps, and a probe that catches a bad store](storage-client.md)
- [The stand-in store: honest about durability, time and space](stand-in-store.md)
- [Membership: gossip proposes, a ping decides](membership.md)
- [Peer calls are sealed frames over plain HTTP](peer-calls.md)
- [How records and packs reach 400 copies](spreading.md)
- [Most copies leave large blobs in the bucket](skeletons.md)
- [Three million idle repositories](long-tail.md)

## Around Git

- [Forks hold their parent's files, and then look again](forks.md)
- [Idempotency keys are part of the log's state](idempotency.md)
- [Whose key it is, how long it lasts, and who pays for it](key-ownership.md)
- [What the API will not overwrite](stale-base.md)
- [Webhooks: a cursor in the log, and a marker for each hook](webhooks.md)
- [Revocations are refs, pushed to all servers and polled only while in use](revocation.md)
- [A full list of revocations folds, and refuses nobody](revocation-room.md) (replaced)
- [Revocations are looked up on disk, and limited by a rate](revocation-exact.md)
- [Patches come from an anchored diff](diffs.md)
- [Where LFS objects live, and when they go](lfs-objects.md)
- [Which LFS objects a fork sees, and how a damaged one is repaired](lfs-forks-and-repair.md)
- [One path for the administrative commands](admin-commands.md)
- [The console renders hostile text on a leash, and keeps no history](console.md)

## The code

- [A tree that shows the design, in the field's words](layout-and-words.md)

## Checking

- [A load generator that checks everything and stays out of the way](load-generator.md)
- [Histories for the benchmark: real ones, and generated ones of real shape](real-histories.md)
- [Each kind of read against stock Git, before this round](reads-before.md)
- [The main job under field conditions, before this round](field-before.md)
- [The fault check](fault-check.md)
- [Why the fault check missed a dozen faults, and the drills that find them](drills.md)
- [A simulation of the servers, and what it found](simulation.md)
- [Testing the server from outside](end-to-end.md)
- [A security review of every route](security-review.md)
