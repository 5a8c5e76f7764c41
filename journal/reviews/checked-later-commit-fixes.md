# An independent check of the later fixes to committing

2027-01-05. It had written none of them: [marks](../bugs/fixed/kept-record-and-two-restores.md), [failover](../bugs/fixed/failover-over-a-second.md) and [adoption on a slow store](../bugs/open/no-peers-on-a-slow-store.md). It found no new bug.

- **Staged, and held:** three servers went from 9998b44, which has no marks, to this build and back, one at a time, under 14 pushers. Then both builds ran together, with pauses, late writes and lost answers.
  All 4,361 acknowledged pushes were there on both builds: warm, cold, in a fork by each, and after a `gc` by each. Each build verified and exported the bucket, and repaired lost records from a copy.
- **Taken out in turn,** each part made a test fail: the marks, the twin's nonce, the read of a hinted head, the end of a yield, the early marker, and the swaps that do not pause.
- **Only read, and nothing found:** caches, peers and forks read a record by its link, which ends before the mark. Only a rescue and a repair take the whole object, and a mark decodes as an entry with no pack.
  A marker that is written during a race can be adopted after its entry is logged, and that entry still applies once.
- **Suspected, and not shown:** a repair from a copy that has stray bytes after its mark keeps that mark. The write has [a tag](../bugs/fixed/write-that-lands-twice.md) of its own even so.

The check then wrote the fix with tags. Nobody else has read that.

**Changed tests:**

| change | verdict |
|---|---|
| `TestKeptRecordThatIsWrittenAgainOutlastsASecondRestore` | Stricter. The story is the same, and what was expected to fail must now pass. It passes even if all marks are alike, which `TestLogOutlastsAnyNumberOfRestores` catches. |
| `TestSwapWaitsForARecordThatIsAMomentLate` | As strict. Its looks now read real bytes, still in no time, and the limit is the same. With the wait taken out it failed 49 runs of 60, and 53 before the change. |
| The planted bug `store-other-bytes` | As strict. It is the same mistake, in a call that has one more argument. |
| The tests of `lab/model` | Stricter. They ask the same of one more model. |
| `TestFailoverTakesUnderASecond` | Stricter. The load and the limit are the same, and a miss now fails. |
| [`TestDrainIsKnownWhenItReturns`](../bugs/fixed/drain-test-met-a-stall.md) | Accepted. It failed five runs of five for each of four mistakes: a drain that tells nobody, tells one peer, does not wait, or ranks itself. A wrong ranking in a judged drain is never tried again. A drain that reaches its limit only now and then is now excused, whatever the cause. |
