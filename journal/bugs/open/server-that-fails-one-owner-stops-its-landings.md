# A server that cannot write one owner's keys keeps that owner's waiting landings

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check of [the fix for duties](../fixed/server-that-cannot-write-keeps-every-fork.md), which caused it.
- **Showed:** One server's writes failed under one owner's prefix. In 3 of 12 repositories a passed change still waited after 120 s, though pushes worked. Before 82a7832e all landed in 20 s.
- **Cause:** The trial by which a server stands aside writes only under `_kedge/trial`. That change also deleted `passOn`, which handed one repository's landings to another server.
- **Left:** Not reached. The trial could use the keys that have failed. The change was kept, since the stalls that it ended need only a server that cannot write at all.
- **Test:** `TestPassedChangesLandThoughSomeServersCannotWriteTheirOwnersKeys` in `server` is expected to fail.
