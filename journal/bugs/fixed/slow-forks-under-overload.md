# On an overloaded machine, a fork of a busy repository can take over 15 s

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The project's fault check, `kedge-lab torture`.
- **Showed:** `kedge-lab torture --servers 40 --seed 4213` failed twice on 19efcbf, with a load of up to 303 and 210 on 32 cores. Forks took 17 to 44 s, and in one run some pushes ended as unknown.
  No rule of safety broke. It passed at a load of 110, and 8e42762 passed once at 198. Forks were as slow [on a slow Ceph](../../../docs/stores.md).
- **Cause:** Two, found under a fake clock with 20 pushes a second.
  A fork began again whenever its parent replaced a pack or a table while the hold was being logged. An attempt lasts about seven writes, and a parent with forks has a round every 4 s.
  So at 0.6 s a write, ten forks needed up to 7 attempts and 53 s.
  And one attempt is long: about 15 writes' time for a fold and a checkpoint, or the wait for the primary's, and 10 for the hold, its copy and the fork's own entry.
- **At first:** A replaced file no longer voids a fork if its generation is still open after the hold, in the same log. No sweep can have been planned for it, but [it must still be seen](fork-across-a-restore.md).
  Those ten forks then each took one attempt, and 14 to 24 s. At 0.3 s a write they took 7 to 9 s, for 7 to 13.
  [Its wait for the primary is shorter too](fork-waits-for-the-primary.md).

  That was not enough. From about half a second a write, one attempt takes over 15 s. Most of its writes must come in turn, since [only what has been seen is linked](restored-in-mid-push.md); the rest needs a fork that waits for no checkpoint, which was not tried.
  A collection closes the generation, so it still makes a fork begin again. The fault check collects every few seconds; with that, at 0.6 s a write, forks still needed up to 6 attempts and 55 s.
  The pushes that ended as unknown were not traced.

  Nothing bounded a fork. At a machine load of 240 to 600, an independent check of b09f18e saw forks take 16 to 39 s. One behind three `gc`s of 842 MB had no answer in 90 s, and its cause was not shown.
  At the highest load, 30 requests, pushes among them, also failed in or after a brief outage. At a load of 150 that drill passed, with another seed.
- **Fix:** With [pins](../../decisions/pins.md) a fork waits for no checkpoint, and for no entry of its parent. It is three writes in turn, or five with a new pin, and only a collection that falls within the first of those makes it begin again.
- **Test:** `TestForkDoesNotBeginAgainForEachRoundOfItsParent` and `TestForkSharesNothingThatARestoreHasRemoved` in `maintain`. `TestForkOnASlowStoreEndsInTime`.
