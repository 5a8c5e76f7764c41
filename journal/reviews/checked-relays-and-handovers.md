# Relays, handovers and the backlog were checked for wrong answers

2027-01-08. An independent check read the changes to the log and its readers from 21e623dc to 78ca4657, apart from purges, and tried to get a lost push, a stale read or a wrong verdict. It got none.

## Found

**In a large fleet, each heavy push made a record of its own.** From 700 entries a second, [a push of 8 KiB goes in its receiver's record](../decisions/backlog.md), but pushes went through gatherers only from 2,000. Now heavy ones always do.
`TestHeavyPushesOfALargeFleetShareRecords` sends 1,500 in one second through 400 servers, on a fake clock:

| | records | until the last answer |
|---|---|---|
| without the rule for heavy pushes | 50 | 1.10 s |
| with it | 1,504 | 2.76 s |
| with it, through gatherers | about 280 | 1.12 s |

One thing is left. A receiver's record of 8 to 64 KiB is not told from a committer's by its size. So it does not make the tail spill early, and a replica that lacks it asks its parent. That can cost only time, and was not measured.

## What held

- **The simulation,** in all its kinds, with `-first 71000 -seeds 120` and `-first 74000 -seeds 320`.
- **An altered simulation,** in which committers retired after 20 ms, every loser relayed, and the store was wrapped as a server's is. In its second run each head was also a step of the backlog.
  That gave 54,000 handovers, 23,000 relayed heads and 1,900 read-backs beside a first swap, which the ordinary simulation never makes. No rule of safety was broken.
  Two landings without peers were too slow. The early retirement alone does that, with no handovers, and the other alterations do not.
- **A mixed fleet,** in which each server changed between 21e623dc and the new build at each start: two runs of the fault check, with 31,379 operations and 90 faults. Only safety was judged, since it had two cores.
- **The drills** `restored-in-mid-push`, `restored-bucket` and `other-buckets`, likewise.
- **By reading.** A relayed head is only news: a receiver still reads the index before it answers. A handover is used only for the same version, and the index keeps a record's bytes until it has been read back.
  A first swap's read-back counts only if the check of the store passes too. `Facts` has the same keys as before.

## Tests that were changed or removed

| test | judgement |
|---|---|
| `TestNextPushToAQuietLogWritesAMissingRecordAgain` | Accepted. With a handover the record is written one push later. The old cases remain, and a cold server now reads after each push. |
| `TestQuietLogSettlesItsRecordsAndSpillsItsTail` | It turned handovers off, so nothing tested the default. Added `TestQuietLogSpillsItsTailThroughHandovers`, and a test of a handover that a rival has overtaken. |
| `TestHintFromASuccessorHasTheFirstRankedPinged` | Accepted. The test of a stalled feed replaces it. A server with no steady feed no longer learns ahead of its own call, which costs only time. |
| `TestLargeFleetSeldomBroadcastsWhatIsWarm` | Its replacement runs only with a flag, and at 64 servers failed once in 50. Added `TestBurstOfChangesDoesNotQueueUp`, which fails with the old three packets a round. |
| `TestOnlyAnAnswerInAFileMayOutgrowMemory` | The bound had stayed, with no test. Added `TestAnswerThatIsKeptIsBounded`. |
| `TestAHugeCloneIsHeldInAFile` | Nothing showed that the new checker notices a missing object. Added `TestAHugeCloneThatLacksObjectsIsCaught`. |
| `TestParentThatRestsIsReplacedByItsOwn`, `TestServerWithNoRequestsStopsFollowingAndCatchesUpInTime` | Accepted. The bounds are the same, and the child must still be fed. By design, a server with busy children now goes on receiving. |
| `TestFollowerNamesAnLFSObjectUntilItHasCome` | The mirror's test is stricter, but needs git-lfs. |
| `TestFoldsResumeAfterAnOlderIndexIsPutBack` | Accepted. Folds that do not resume leave 160 packs, against its bound of 72. It does not notice the loss of the one line that moves the pacer back, since the checkpoint's backlog starts a round too. |
| The sweep's tests with `littleMemory`, the store's conformance test, and the rest | As strict. |
