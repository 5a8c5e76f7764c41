# Many watched repositories filled the memory before any was folded

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `watched-repositories-refuse-pushes.sh`. The release of format 9 has it too.
- **Showed:** With event streams on 160 repositories and `--memory 256MiB`, 75 MB of small commits took the heap to 195 MB. The server cut about 50 streams, and refused 1,014 of 1,920 commits. No fold had run.
- **Cause:** A stream keeps its replica, and a fold was asked for only by one repository's size. [The bound on the sum](failing-folds-fill-memory.md) only refuses, and the heap's limit came before it.
- **Fix:** Once the replicas in use have a sixteenth of the memory unfolded, the heaviest ask for a round. From a quarter, a push to one of them waits up to 6 s for that. And the heap's watch cuts off nobody if emptying the cache of objects is enough. The script then has no refusal, and keeps every stream.
- **Tried:** Asking alone left 362 refusals, since folds took 5 MB a second and the pushes brought 11. Folding repositories of under 256 KiB made it worse, since a pack of that size stays in memory. With the wait, 27 were left, for the 32 MiB that the folds put in the cache.
- **Test:** `TestFoldsAreAskedForBeforeTheSumRefusesAPush` in `replica`, and `TestHeapWatchCutsOffNobodyIfTheCachesAreEnough` in `flow`.
- **Cost:** The script takes 20 s, where it took 15 with its refusals. Each server that has such streams runs its own rounds. A watched repository still keeps up to 256 KiB, and its index.
