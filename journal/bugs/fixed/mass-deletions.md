# One client's large deletions starved another's new branches

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Known from an earlier round.
- **Showed:** While one client deleted 66,000 refs at a time, another's creations were stale at every attempt. After a first fix, a push of over 32,768 new refs still could be.
- **Cause:** The state kept a fixed number of deleted names, and a creation that it could not judge was stale.
- **Fix:** [Deleted names are forgotten by age](../../decisions/large-deletions.md), never to make room, whatever the size of either push. An older creation is judged by the retained events.
- **Test:** `TestLargeDeletionsCostAnotherPushNothing`, with up to 65,537 new refs, in `wal`; `TestLateCreationIsJudgedAfterItsDeletionIsForgotten` in `push`.
