# An independent check of large landings, remembered tags and a landing's wait

2027-01-05. It had written none of them: [uploads that a stack links](../bugs/fixed/refused-landing-served.md), [tags on only some reads](../bugs/fixed/metadata-on-some-reads.md) and [a slow landing during a restore](../bugs/fixed/slow-landing-voids-a-restore.md).
It found no lost data and no wrong answer.

- **Found, and fixed:** [a large landing could panic](../bugs/fixed/landing-with-nothing-to-upload.md). The guide told operators not to use large landings during an upgrade, which clients decide. It now says [what to do](../../docs/operations.md#upgrades).
- **Beside older servers:** two of `37349c4` ran with one of this build, on four repositories. Large landings through either build landed. After the first through the newer, the older refused each request for that repository as "written by a newer Kedge".
  One that started cold from a later checkpoint served it again. Both builds collected. After the upgrade, each repository and a fork had just the acknowledged landings, and passed `fsck`, `verify` and `export`.
- **A server that reaches no peer** was timed in 400 simulated schedules with every pack uploaded, against a busy stacker, at up to 65 ms a write. Every landing landed, well within the 15 s that the fault check allows a request.
  The slowest one had met a collection, and gone round again. The simulation's 6 s are for small landings. [A slow store](../bugs/open/no-peers-on-a-slow-store.md) was not tried, and each step has its own 12 s, as it had before.

  | | median | slowest | over 6 s |
  |---|---|---|---|
  | `37349c4` | 1.8 s | 5.7 s | 0 |
  | this build | 1.8 s | 8.7 s | 2 |
  | `37349c4`, with a generation closed meanwhile | 2.2 s | 6.7 s | 2 |
  | this build, the same | 2.3 s | 7.6 s | 10 |

- **Only read, and nothing found:** checkpoints, deletions, repairs and the collector take packs from the state, and webhooks take events, so none needs the new field. An upload is charged as it is stored, and the committer looks for it as for any file.
  A remembered tag was seen before its new record was written, so before the version that dates that. A tag that differs from it still has the record written again.
- **Taken out in turn,** each of these made a test fail: the look for uploads, the check of their generation and of their log, remembered tags, a checkpoint's second look and its later version, and counting from when a landing was sent.
- **No test failed** without three others, and now one does. They are the stacker's refusal to check an upload again (`TestStackWithAnUploadIsNotPreparedAgainAfterACollection`), the log's refusal of an upload that may be swept (`TestStackLinksNoUploadThatMayBeSwept`),
  and the wait that a second stacker is told of (`TestNextStackerCountsHowLongALandingHasWaitedForARestore`). It is still only read that a swap in flight cannot date a checkpoint's second look.

**Changed tests:**

| change | verdict |
|---|---|
| `TestLargeLandingThatIsRefusedIsNotServed` | Stricter. The story is the same, and what was expected to fail must pass. |
| `TestPushLandsThoughSomeReadsLackMetadata`, and its store | Stricter. It has the same 12 s, and must now pass. Reads of a pack still lose their metadata in turn, beginning with the first, and now those of every other file do too. It fails if tags are not remembered. |
| `TestLandingIsAnsweredDuringEveryPauseOfARestore` | As strict. Its setting was moved to a helper. With an upload of no time, it has the same four pauses and the same limits. |
