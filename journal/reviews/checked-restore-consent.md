# An independent check of a restore's consent

2027-01-05. It had written none of [that fix](../bugs/fixed/late-restore.md), nor those for [namesakes](../bugs/fixed/earlier-namesake.md), [counting refs](../bugs/fixed/refs-counted-too-early.md) and [denied changes](../bugs/fixed/denied-though-made.md).

- **Found, and fixed:** [a pause could fail a landing](../bugs/fixed/pause-fails-landings.md), and [the Go client said `over_limit` of a commit that was made](../bugs/fixed/limit-refuses-a-copy.md).
  The guide promised a pause of 2 s if the server dies. If it freezes, and the command reaches another, pushes wait out all four.
- **Staged, and held:** no late or repeated consent undid a push. A restore that waited outlasted a fork, two collections and a cold start, with every consent sent to another server. The fork was not paused.
  A deletion refused it, also after an undelete or a new repository of the name. Of two copies with one ticket, one applied. Every pause lapsed.
- **Only read, and nothing found:** `Apply` uses no clock for a pause. A consent needs the ticket and an administrator of all refs, who could restore anyway. The count of refs.
- **Beside older servers:** two of `9998b44` ran with one of this build, after a restore that was made and one that was given up. They refused each request for the repository as "written by a newer Kedge",
  from a record and from a checkpoint. The newer one went on taking pushes and landings, and `verify` passed. [What an operator sees](../../docs/operations.md#upgrades).
- **`TestRestoreUnderPushesClonesAndCollections`** takes 20 s longer since `gc` waits 10 s before it deletes a large file, and the test waits for a `gc` before each restore. Nothing is starved: meanwhile no push, clone or restore took over 1.5 s.
  A requested sweep waits outside the lanes, and a routine one has already waited 15 s before it enters one.

**Changed tests:**

| change | verdict |
|---|---|
| `TestLateRestoreUndoesNoPush` | Stricter for the command: what was expected to fail must pass, and it fails if any consent will do. But it no longer showed that `since` without a ticket refuses a late restore. `TestLateRestoreWithAPositionAndNoTicketUndoesNoPush` does now. Its first part lives on in `TestRepositoryThatNeverRestsCanBeRestored`, which fails without the pause. |
| The new tests of consent | They passed if the entry itself ignored a push after the consent, and only chance showed the need to catch up with collections. `TestRestoreThatLeavesLateUndoesNoPushAfterItsConsent` and `TestRestoreOutlastsACollectionInEveryWaitForConsent` fail without each. |
| `TestNamesakeFromBeforeAProtection` | Stricter. It reaches the same state, and what was expected to fail must pass. It fails without the first check of namesakes, and the test of the race without the second. |
| `TestProtectedRefIsNotMadeBehindAPlantedOne`, `TestEarlierBranchWithAProtectedTagsNameIsNotMoved` | As strict. `keep_namesakes` gives them their old state, and they ask the same. |
| `TestUploadsAgainstAnUndelete` | As strict. Both uploads still span the deletion and the undelete, and it fails if an unfinished one counts. Other tests run the two commands. |
| The fault check's 90 s for a `gc`, judged by reading | Stricter. A `gc` that ran out of time used to be passed over, and now fails the run, even after the load. Only pauses of the server that was asked are left out, and each ends. |
