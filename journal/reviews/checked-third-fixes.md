# An independent check of the fixes that nobody else had read

2027-01-05.

**Found and fixed:** with tags, [repeated uploads of one LFS object](../bugs/fixed/repeated-lfs-uploads-hold-up-pushes.md) held up other clients' pushes.

**Held, staged under a fake clock:**

- [Tags](../bugs/fixed/write-that-lands-twice.md). All of `commit`'s tests pass with tags kept. When every write had a twin that landed late, none of 300 pushes with packs failed, and the slowest took 3 s.
- [A fork](../bugs/fixed/fork-across-a-restore.md) of 2,001 packs, which its parent replaced before the hold.
- [`gc` beside a name's earlier repository](../bugs/fixed/gc-silent-about-deleted.md), warm and cold. That one was empty, had no refs, was a fork of a purged parent, had been restored, or was one of two.
- [A parent's repair](../bugs/fixed/repair-skips-what-forks-hold.md), with a fork that was deleted, purged, made again or forked, or that had a pointer to no object.

**Only read, and nothing found:**

- Tags on multipart uploads and in a folder, and what [a sweep spares](../bugs/fixed/sweep-across-a-restore.md). The next plan takes what it has left.
- [A server's own pause](../bugs/fixed/pause-taken-for-outage.md): each late attempt still counts for its whole timeout, so every call ends.
- [The line for memory](../bugs/fixed/moving-line-for-memory-refused.md): a wait lasts at most a minute for each claim ahead of it, and one more.
- [The backlog of an outage](../bugs/open/backlog-after-an-outage.md), [a checkpoint that cannot be loaded](../bugs/fixed/checkpoint-awaited-for-ever.md), [import's own ref](../bugs/fixed/import-drops-its-own-ref.md) and [the relayed `gc`](../bugs/fixed/relayed-gc.md).

Nine parts of these fixes were taken out in turn, and a test failed each time. That was not done for repair, import or the relayed `gc`.

**Left:**

- Tags ask more of a store. When half of all reads lost their metadata, 244 of 300 pushes timed out, and when it was altered, all did. Nothing is lost, and no such store is known.
  To take an untagged first look for any tag would drop the guard after a restore from a backup without metadata. So it is [a demand on the store](../../docs/stores.md).

**A later check of what was left:**

- Staged and fixed: [a repair skipped a second fork's pack](../bugs/fixed/repair-skips-a-second-pack.md), and [a start waited for 20 s in a long outage](../bugs/fixed/start-waits-out-a-long-outage.md).
- An altered tag now counts as none. [Metadata on only some reads](../bugs/fixed/metadata-on-some-reads.md) stays open, and `kedge bucket check` looks for it.
- The fix for repeated LFS uploads was only read, and nothing found. The client's bytes are hashed before the stored object is looked at, and that is hashed whole.
  The upload's last entry needs the same key as before, and a sweep goes by that key and not by its date.

**Changed tests:** none of its own. Those that the fixes changed:

- `commit`'s tests run without tags unless they ask. That is the store that they had before, so they are as strict. The one that is expected to fail now has tags, and still fails.
- `TestCollectionSaysThatAnUndeleteWouldBringGarbageBack` gains an assertion, and waits for the first deletion's window before its last. It must, since that deletion still has the garbage. Sound.
- `TestImportOfRefsThatClashWithItsOwn` gains a case. `TestRequestedCollectionRemovesWhatARivalStagedMeanwhile` has the same steps and assertion, in a shared function.
