# A server that could not write one owner's keys kept that owner's waiting landings

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix for duties](server-that-cannot-write-keeps-every-fork.md), which caused it.
- **Showed:** One server's writes failed under one owner's prefix. In 3 of 12 repositories a passed change still waited after 120 s, though pushes worked. Before 82a7832e all landed in 20 s.
- **Cause:** The trial by which a server stands aside writes only under `_kedge/trial`. That change also deleted `passOn`, which handed one repository's landings to another server.
- **Fix:** A server whose attempt has failed, and whose trial of that repository's own keys then fails too, passes the landings to the next in rank. Up to nine servers try.
  The earlier `passOn` stopped at three, and passed on any failure, so one landing's own fault made rivals of three sound servers.
- **Not chosen:** To stand aside for the keys that have failed. A server cannot tell its own bad luck from a fault of its own. If the store refuses most of one tenant's writes for all, so that half of the trials pass, about one judgment in sixteen would send a sound server aside.
  One tenant's hot prefix would then move every other's committer. That was reckoned, and not built.
- **Also fixed:** A server that stood aside did not return while writes took 1.6 s for all. Its trial writes and then deletes, in 3 s. The trial that brings it back now has the 6 s of the one that sent it aside.
- **Cost:** Each step of such a queue first waits for the broken servers to fail. While the store fails a repository's writes for all, nine servers try its ready landings.
- **Left:** [That owner's other work.](../open/server-that-fails-one-owner-keeps-its-upkeep.md)
- **Test:** `TestPassedChangesLandThoughSomeServersCannotWriteTheirOwnersKeys` and `TestServerReturnsToTheRanksOfAStoreThatIsSlowForAll` in `server`.
