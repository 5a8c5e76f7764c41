# An independent check of import, export and the commands

2027-01-05. With Git 2.39 and 2.55, and real processes.

- **Tried:** Git's own history (1,187 refs, 270 MiB) in and out; 27 odd ref names from an agent, exported and restored; work trees, alternates,
  reftable, bundles, another user's folder, hostile configuration; `--follow` from a path and a URL; 16 forms of LFS pointer against git-lfs 3.3.
  The deletions of the cache, the folder bucket and the stand-in were only read, against the names that each makes.
- **Found, and fixed:** [an unborn default branch](../bugs/fixed/import-unborn-head.md), [forms of pointer](../bugs/fixed/forms-of-lfs-pointers.md), and
  [four faults of the new checks](../bugs/fixed/import-checks-refuse-too-much.md). The check after `--replace` now warns if the log can no longer explain
  a difference; that was not staged.
- **Left:** An export cannot tell a lost LFS object from one that was never uploaded, so any writer can cause status 3. It now points to `verify`, which can.
- **Seen to fail without their fixes:** `TestAllOfAnExportIsSynced`, `TestExportThatLacksAnObjectIsKeptButNotCalledWhole` and
  `TestFollowerNamesAnLFSObjectUntilItHasCome`.
- **Changed tests:**
  - `TestImportOutlastsCollectionsAndKills`: sound. Its bound is half a commit higher only where the old one was below what had to be sent, and else lower.
  - `TestOneCollectionShrinksTheStore`: the same limit, and still one collection, though now of settled packs.
  - `TestVerifyFindsALostPack`: as strict. It tries again only if a pack is back in the bucket, and must end in "damaged".
  - `TestExportOfOlderPositionAgainstCollection` and `TestLFSObjectsGoInAndOut`: stricter.
  - `TestSweep` and `TestServersSweepByThemselves`: the same demands, with the flag that shortening the retention now needs.
