# A repository that often fell quiet was never collected

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check of [the routine withholding](busy-mirror-serves-dropped-values-for-good.md), with `steady-mirror-is-never-collected.sh`.
- **Showed:** A mirror got a burst more often than hourly. After 60 windows no collection had run, and a reader still fetched a dropped commit. And where collections did run, a small dropped secret stayed, since its pack was mostly live.
- **Cause:** A collection waits until the generation has been open for an hour, and each quiet closed it. The sweep took the repository for a busy one. A routine collection copied a pack only if that freed more than it wrote.
- **Fix:** The closing at a quiet also collects, once that is overdue by the log's own dates. The script's commit was withheld after 125 s. A routine collection also takes every pack that still has a withheld object.
- **Test:** `TestRepositoryThatOftenFallsQuietIsCollected` and `TestRoutineCollectionWithholdsASmallValueAmongLiveOnes` in `maintain`.
- **Cost:** After a mirror has dropped an old value, a routine collection can write as much as `gc` does. It was not timed.
