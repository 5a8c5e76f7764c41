# Many watched repositories fill the memory before any is folded

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check, with `watched-repositories-refuse-pushes.sh`. The release of format 9 has it too.
- **Showed:** With event streams on 160 repositories and `--memory 256MiB`, 75 MB of small commits took the heap to 195 MB. The server cut about 50 streams, and refused commits for some seconds. No fold had run.
- **Cause:** Probably that a stream keeps its replica, and a fold is asked for only by one repository's size. [The bound on the sum](../fixed/failing-folds-fill-memory.md) only refuses, and the heap's limit comes before it.
- **Left:** Nothing was tried. `reportNeeds` could ask for folds by the sum. Other servers may then stand in for a primary more often, so that needs measuring under load.
- **Test:** `TestFoldsAreAskedForBeforeTheSumRefusesAPush` in `replica` is expected to fail.
