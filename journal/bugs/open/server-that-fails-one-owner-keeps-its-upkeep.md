# A server that cannot write one owner's keys keeps that owner's forks, sweeps and webhooks

2027-01-10. **Open.** Class: broken promise.

- **Found by:** Running every duty's test under the fault that [stopped waiting landings](../fixed/server-that-fails-one-owner-stops-its-landings.md).
- **Showed:** Four of five servers could not write one owner's keys, under a fake clock. In five minutes none of its forks expired, and with the fault under `data/` no stray file was swept. Commits, direct landings and `gc` worked.
  Where those writes hung, 2 of 8 waiting landings stood still too. By reading, such a server also cannot log a webhook's cursor, so it repeats one delivery.
- **Cause:** That server stays in the ranks, and only waiting landings are passed on. The server that gets them still offers each to three stackers first, and three that hang probably use up its 12 s.
- **Left:** Not tried. To leave the ranks for one owner's keys is unsafe, as that fix says. Ranks for each owner would need a new field in what servers tell each other.
- **Test:** `TestForkExpiresThoughSomeServersCannotWriteItsOwnersKeys` in `server` is expected to fail.
