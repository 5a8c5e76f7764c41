# The loss of an LFS object that nothing used failed every pass

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** Each `kedge bucket copy` failed and advised `kedge verify`, which called the repository sound. No push would send the object again, so nothing ended it.
- **Cause:** [The copy's guard](../../decisions/copy-never-gets-worse.md) failed a pass for any object that the catalog named. `verify` minds only those that something points to.
- **Fix:** The copier looks for pointers to the lost objects, with `verify`'s function, in the packs that it has just copied.
- **Test:** `TestLostLFSObjectFailsPassesOnlyIfSomethingPointsToIt` in `bucketcopy`.
- **Cost:** While an object is lost, each copier reads the repository's small files once, and then those of new packs.
