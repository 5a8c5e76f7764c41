# An attempt to break the committer that has one path

2027-01-08. An independent check of [the state machine](../decisions/one-way-to-commit.md), against 5935a5c. It found no new way to lose data.

## Found and fixed

- [A warm server took a record that the index still had for lost](../bugs/fixed/warm-server-and-a-record-in-the-index.md), and refused pushes.
- [A store that mishandled a range of the index was not refused](../bugs/fixed/ranges-of-the-index.md).

## Found nothing

**A committer that dies between its swap and its record,** on a quiet repository. Reading every object, forking, verifying, pushing and collecting all work, warm or cold.

**Random stories,** by a test that was not kept. Three servers, some with no peers, took 120 small, large and barrier entries, some with files, at gaps of up to 8 s and with old heads as hints.
Calls failed, lost their answers or landed late. Without rollbacks, no swap linked a missing file and no answer came before its record. No committer spun or outlived its work, and none starved on a sound store.
With a rollback at about every twelfth call, so many stories had a log that lacked a file:

| rollbacks | 5935a5c | now |
|---|--:|--:|
| only to earlier states, 1,500 stories | 1 | 1 |
| to and fro between histories, 500 stories | 51 | 24 |

The two in the first row were on a store that keeps no tags, which fits [a known limit](../bugs/fixed/write-that-lands-twice.md). The second row fits [another](../bugs/fixed/kept-record-and-two-restores.md). None was traced.

**By reading:**

- A key's or a landing's answer waits for its record. "Already exists", events, webhooks and revocations may not, but the stored index then has the record's bytes.
- A hint is abridged by a sender who may not know its record to be durable. No committer answers with one, or builds on it.
- A barrier waits only for the records of the head on which it was written. A fork is safe all the same, since its entry needs its parent's latest records.
- A receiver's own read may now have been sent up to 100 ms before it is wanted. A rollback within that time goes unseen, like one just after the answer.

## Tests, and the fix to undeleted forks

The committer's tests that changed after f7a7892 are as strict: 46438fa adds waits, and 7c9e5df a check. 4fd11f8 widens a heuristic after a rare failure, which makes that rarer, not impossible.
45a77eb lets a commit go unanswered if the log skipped meanwhile, which is looser.

e2d2a74 holds, and `TestUndeleteWhoseServerDiesAtAnyWriteCanBeRepeated` fails without it. One case remains. A fork loses its hold, is undeleted under its own name, and its parent is purged.
The log still lists the deleted fork's table, so `verify` reports it lost, and that server then refuses pushes. A collection after the retention window ended both.

Not tried: real stores, and export with a record that only the index has.
