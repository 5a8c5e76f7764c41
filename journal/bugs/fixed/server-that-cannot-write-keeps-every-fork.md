# A server that the store failed kept the work that fell to it by rank

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `server-that-cannot-write-keeps-every-fork.py` and `three-servers-that-cannot-write-stop-landings.py`.
- **Showed:** While one server's writes failed, no fork of the cluster expired. While three servers' did, the waiting landings of each repository that ranked those first never landed, and direct ones got 504.
- **Cause:** A server left the ranks only if its last call and a read had failed. [The first fix](server-that-cannot-write-stops-queues.md) passed on only waiting landings, and only twice.
- **Fix:** Package `duty` takes such a server out of the ranks, which all of this work follows, and the first fix is deleted. After any failed call a server tries each kind of call, under `index/` and `data/`.
  If that fails, it has up to eight peers try. If one passes, and its own second trial fails in twice the time, it stands aside until a trial passes. A peer that fails when it is asked goes on to judge itself, so a zone leaves together.
  The forks went in 11 s, or 18 s if writes hang. The landings went within 10 s of the last report.
- **Weighed:** Leaving without asking a peer is simpler. But in a store that is full for all, every server would then rank only itself, and all would be rivals when it had room again.
  Failing `/readyz` too would send all reads to the few sound servers, though the others can serve them. It [now fails](server-that-serves-nothing-stays-ready.md) if most are sound. The age counter needed nothing, since any server raises one that has been left.
- **Cost:** Nothing until a call has failed. Then six small calls in 6 s at most, and as many for a peer that asks.
- **Limits:** A fault of one server that spares the trial's keys, such as one of a single owner's prefix, moves [only waiting landings](server-that-fails-one-owner-stops-its-landings.md). Servers of format 9 neither stand aside nor answer the question.
- **Test:** `TestEveryDutyPassesToTheOneServerThatTheStoreServes`, `TestEveryUseOfTheRanksIsAmongTheDuties` and `TestNoServerLeavesTheRanksWhenTheStoreFailsAllAlike` in `server`.
  `TestPassedChangeLandsThoughTheFirstServerCannotWrite` ran on mock peers whose ranks cannot change. It now runs on whole servers, allows two minutes and not ten, and fails without the fix.
