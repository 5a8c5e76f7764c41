# A sweep deleted a stop of LFS uploads that had just been renewed

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md), as a suspicion.
- **Showed:** A sweep listed a token's lapsed [stop](lfs-push-outlives-repository.md). The token's uploads then met another deletion, and the sweep deleted the new stop. The rest of that push could revive the name.
- **Cause:** Both stops had one key.
- **Fix:** Each stop has a key of its own, which begins as before. One of the older form still counts, and is still swept.
- **Test:** `TestSweepsDeleteTheStopsOfFormat8`. The stops have since [been deleted](../../decisions/lfs-private-uploads.md), with the test of this fix.
- **Cost:** Under a name that has ever been deleted, a push and a batch of uploads each make a listing in place of a read. A new stop [replaces the earlier ones](stops-pile-up.md). Earlier builds do not see these stops.
