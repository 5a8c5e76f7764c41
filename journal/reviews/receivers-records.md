# Receivers' records, the shorter loop and the indexed history

2027-01-08. An independent check of [the changes to the log](../decisions/loop-at-its-floor.md) since abd8f0d4, by a model that wrote none of them.
No push was lost or applied twice, and no read was stale.

## Found

- [The same few logs got all of a server's polls](../bugs/fixed/polls-starve-some-logs.md).
- [While the tail was nearly full, every push read the whole index](../bugs/fixed/busy-tail-costs-each-push-a-read.md).
- [Receivers' records kept every other entry out of the log](../bugs/fixed/stored-records-take-the-whole-tail.md).
- **A limit that stays.** On the tests' store of 30 ms writes an index links about 680 receivers' records a second, and 500 when 2,000 are offered. A busy receiver
  writes at least 20, so about 35 of them reach that. [Gatherers](../decisions/ceilings-of-the-log.md#gatherers) have since bounded what is offered.

The check read `OwnHead`'s wider window and thought it safe. It was not: a test of landings showed that a read from before a request could vouch for its answer (5657b72c).

## What the tests did not reach

| gap | now |
|---|---|
| No schedule had a receiver's record, which takes 33 pushes at once on one server. | `TestSchedulesWithRushes` has about nine in each, and caught a planted bug in 5 of 16. |
| The committer's tests passed with the read-back of a tagged pack left out, though every large push now has a tag. | `TestWritesThatTheirReceiverNamesOutlastRestoresAndLateAttempts` fails at its first seed, and so it does without the read-back of a receiver's record. |
| The fault check barely reaches receivers' records: 200 teams on one repository showed about a dozen in 90 s. | Still so. The runs below used a build with `manyUnderWay = 0` and `MinStoredBytes = 1`, in which every small push takes that way. |

The rushes first ran with a cache of 1 MB in a third of the schedules. Three of about 300 failed the 3 s for a calm read: the client read over 100 refs' objects one at a time, each from the bucket.
The bound stands, and rushes now have a cache with no limit.

## What held

| run | build | result |
|---|---|---|
| 300 schedules with rushes, from 62000 | as it is | passed |
| About 300 schedules of six other kinds, from 62000 | forced | passed, with 15,781 receivers' records |
| The fault check, seeds 62001 and 62004 | as it is | 484,000 operations, 135 faults, no violation |
| The fault check, seed 62002 | forced | 120,000 operations, 94 faults, no violation |
| The drills `late-entries`, `restored-index`, `restored-in-mid-push`, `other-buckets`, `false-answers` and `given-up`, seed 62003 | forced | no violation |

The fault check and the drills had four busy cores, and so left out the rules about speed and availability.

These were only read:

- **The server's own entry as the store's witness.** It is written again only after a checked read has missed it, so it does not follow the server to another store.
- **S3 requests without the SDK's middleware.** Bodies are signed, no write is repeated or redirected, and replies pass the same checks. A body may now be read after `Put` has returned, which no caller minds.
- **History by ref.** A segment's first page has the name of the whole, but caches also compare sizes and sums. Format 4's segments read as plain.
- **The room for keys** is in the entry, so every replica gives one verdict. In a fleet of unequal servers the largest decides how much the smallest must hold.
- **`no_create`** is judged on a confirmed state, and again as the entry leaves.
- **The trunk** supplies objects only while the default branch is known to reach it, and every way to rewind that branch forgets its earlier values.

## Tests that were changed

| test | verdict |
|---|---|
| `TestOwnReadThatOverlapsASwapServesOnlyIfItShowsItAndIsRecent` | **Less strict:** it allowed a read of 100 ms where it had two reads' time, which hid the bug above. `TestOwnReadFromBeforeARequestDoesNotServeIt` now holds the rule itself. |
| `TestIndexStaysSmallHoweverManyPushesWait`, `TestSmallestPushesAreCarriedFirst`, the referee's bound | As strict about a bound that doubled on purpose, to 512 KiB. So did the row in `lab/promises.md`. |
| `TestBurstLeavesFewConnections` | The same, from 32 connections to 256. |
| `TestCacheThatIsTooSmallIsNamed` | Less strict, but the error that it named is gone, and its neighbour now requires that. |
| `TestProposalsShareACallOnlyWhenTheLogIsCrowded`, replaced | As strict since ead8e171. Before that the new test passed while committers refused every receiver's record. |
| `TestNewcomerCommitsForItselfOnceACrowdHasGone` | As strict. Another test fails if no committer sets `ForCrowd`. |
| `TestFindReadsOnlyTheSegmentsThatHaveADeparture`, replaced | Stricter: it is compared with a scan, and its reads are counted. |
| `FuzzCommitCall`, `TestRestoreIsAFenceAndRewindsNothing`, the tests of `Pinned`, the planted bugs that moved | As strict. |
| `TestPushRevivesGarbageAtEveryStep` (2fc51617) | As strict. It orders two calls, and pauses each. |
| The drain (d9ed8703) | It only adds a test. |
| `TestUploadShowsAfterAnUndeleteOnlyIfItIsAcknowledged` (c1e0fdbb) | As strict. Its lock leaves out only the order in which its own look was out of date. |
