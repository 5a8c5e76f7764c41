# A confirmed write is trusted

Topic: the log.

2027-01-09. It replaces the read-backs of [one way to commit](one-way-to-commit.md), now that [a noticed rollback stops the service](fence.md). [Each file is now looked for after its swap](looking-after-the-swap.md), which takes back most of what is lost below.

## The problem

The committer read every file back, after a later version of the index, before the log relied on it. Until then the index kept its copy of each record. That guarded only against a bucket that is rolled back in mid-commit.
It cost a push with a pack of its own an extra swap and a read, about 45 ms, and those pushes decide the p99. Each push to a fork also read its pins afterwards.

## The options

| option | verdict |
|---|---|
| Keep the read-backs. | A rollback still loses every later push. They saved only the log's readability, and only from an atomic rollback, which S3 does not have. |
| Drop them, and look for nothing. | A rollback of an idle repository leaves its index as it was, so a push would be acknowledged without its pack. |
| Look for every record after its swap too. | A small push would wait a read, or be acknowledged before the look. Not built. |
| **Look once for an uploaded pack, beside the receiver's own read.** | Chosen. A miss holds the repository only if a state that is confirmed afterwards still names the pack. |

After the hold, the receiver uploads the pack again, so that `kedge bucket resume` gives a whole repository. It does so only then, or [behind a stop](../bugs/fixed/rollback-before-a-swap-leaves-a-lost-pack.md), since otherwise it might replace a purge's empty key.

## What it gains

These are by the simulation's fake clock, with 30 ms a write and 10 a read, in one run of each. One push in 200 is large, so the p99 shows little of their gain.

| | with read-backs | without |
|---|--:|--:|
| 64 servers, steady: loop p50; p99, ms | 97.8; 172 | 94.8; 165 |
| the same: MB written; read | 15.3; 21.4 | 12.9; 26.4 |
| the same: requests a second | 608 | 599 |
| 64 servers, during a collection: p50; p99 | 102.5; 187 | 95.6; 176 |
| 64 servers, all restarted cold: p50; p99 | 102.1; 260 | 96.7; 270 |
| a small fleet that shares reads: p50; p99 | 98.0; 164 to 172 | 97.7; 158 to 168 |
| the same: requests a second | 998 | 970 |
| a fleet with no peers, from idle: p50; p99 | 399; 538 | 317; 451 |
| the same, when no record can be read for a second: p50; p99 | 993; 1,596 | 997; 1,736 |
| at a quiet log's committer: a push with a pack; a barrier, ms | 80; 110 | 40; 70 |
| at a busy one: a push just after another, ms | 40 | 30 |

A quiet repository's index now has one record's bytes and not two, so its rollup is written for every second push and not every third. A quiet push makes 2.8 writes and 6.5 reads in all.

On real processes, 40de3b0b ran [the loop](../../docs/performance.md#the-loop) in turn with f9f247db, three times each, with the seed 990131. That was with `--own-connections`, which `kedge dev` turns on. This entry first said that it was with the defaults. Each build used its own generator and store. No request failed.
That build has all the other changes of format 9 too, so **this change was not timed by itself.** The host withheld processor time in one run of the old build and in two of the new. The generator reported itself as the limit in one and in three.

| median, and range | f9f247db | 40de3b0b |
|---|--:|--:|
| loop p50, ms | 120 (120–120) | 120 (118–122) |
| loop p99 | 207 (180–219) | 183 (166–238) |
| small loops' p99 | 173 (166–191) | 166 (155–233) |
| large loops' p50 | 252 (245–273) | 199 (199–203) |
| large loops' p99 | 384 (354–609) | 262 (258–377) |
| server cores | 5.6 (5.2–6.1) | 5.4 (5.3–5.6) |
| storage requests a second | 841 (823–843) | 799 (790–801) |

A large loop gains about 50 ms. The p99 of all loops shows no gain beyond the spread.

## What is lost

A rollback between a write and its swap, of a repository that has been idle since the backup, is noticed only for a push's uploaded pack, and only if its server lives.
For a record, a checkpoint, a repack, an LFS object, a hook's marker or a fork's pin, the change is acknowledged, and the log names a missing file. A landing can be answered from the log before its pack's look has ended.
A fork that is purged and put back, under a server that sees neither, is made safe only by that server's next replica or by a collection. A record that the store damages as it confirms it is no longer mended from the index.

## What stays

- A new committer reads the record that the index carries, and writes it if it is missing.
- A fork looks for its parent's carried record. The first guess was that `Entry.Needs` served only against rollbacks, but it also did this. A committer [still does so for an old server](../bugs/fixed/old-servers-fork-lacks-a-record.md).
- A write's tag, by which a conditional write's retry [knows its own attempt](late-writes-and-purges.md). No caller learns it any more.
- The old fields are still decoded. A server of format 8 takes a record with no nonce for an earlier build's, and reads back what it links as before.

## What it deleted

Lineages, dates and sets of files, kept records, writes' nonces, swaps that only made a later version, the pause for a read-back, the refusal of pushes behind a record that no write mends, and the check after each push to a fork.
Their tests went too, and so did the model of restores.

`repair` turned out to visit a fork for its LFS objects only by luck, because a kept record counted as unchecked. It now does so whenever the repository has any, as `verify` does.

## Tests

`lab/model/dropped.pml` has the look and its order. The simulation drops a pack in a quarter of its plain schedules, and has the planted bugs `no-look-for-the-pack` and `trust-an-unconfirmed-write`.
When a commit that crosses a restore links a removed file, its referee now puts that file back, as an operator would.

[The independent check](../reviews/rules-trust.md) found two tests **looser than they need be.** That referee excuses any file that a restore removed, whenever it is linked, and is not mended. `TestBucketIsPutBackAtEveryWrite` accepted any damage that `verify` reported. It now makes the undone writes again, and then wants the repository sound.
