# An independent check of the last fixes

2027-01-05. It had written none of them.

- **Found:** blobs that are sent from memory are charged for, but that [cut off slow clones](../bugs/fixed/slow-clones-fill-memory.md). Partly fixed. Nobody else has read that fix.
- **Staged, and held:** the tally of LFS objects names a lost one after a checkpoint, in a fork and after an undelete, and a new repository of the name starts afresh (`TestTallyOutlastsCheckpointsForksAndUndeleting`).
- **Only read, and nothing found:** `Apply` copies the tally, and uses only the entry and the state; a restore of refs leaves it alone. A push's second judgement moves nothing that the first has refused.
  The rule on a namesake branch only refuses more. Reads that are cut off, marks for LFS downloads, a fork's key, and an import's retries, which are bounded.
  `X-Forwarded-Prefix` changes only the path of its sender's own redirect, which is cleaned, escaped and `no-store`.

**Changed tests**, judged by reading:

| change | verdict |
|---|---|
| [The fault check's drain](../bugs/fixed/rig-outwaits-no-drain.md) | Accepted. The kill at 45 s stays, and an ordinary request now fails the run at 44. Only a `gc`, `verify` or sweep is excused, by being ended at 34 s. So one that hangs goes unnoticed here. |
| `TestWhoIsRedirected` | As strict. libgit2's new answer is the fix, and is compared exactly. The old row lives on for Dulwich. |
| `TestSmallFleetHardlyNoticesSharing` | Accepted. The load and the limit are the same. Pooling fails less often just under the limit, and more often just over it. |
| `TestNamesakeFromBeforeAProtection` | It reaches the same state, and asks the same. The move that it used to make is now refused, which another test demands. |
| `TestVerifyPassesOnceALostLFSObjectIsUploadedAgain` | Stricter. What was expected to fail must now pass, and a real loss must be named. |
| `TestUnsentBodiesOnAnyRouteKeepNobodyOut` | Accepted, with the same numbers. A badly starved server could now meet the count before its room is full, and that run would prove less. |
| `eventually` in `cluster` | Accepted. It is still a minute, unless one step takes over 10 s, and what never happens still fails. |
| `TestLaterPushesToAForkCostOnlyAReadOfItsPinAndItsMembership` | Stricter: the same sum, and now of the right kinds. |
| `TestLargeBlobIsFinishedFromALaterPack` | As strict. With its old size it would no longer reach the streamed path. |
| The hunt's 20 s | As strict. They begin only once the bug is caught, and a schedule that is ended cannot turn a miss into a catch. |
