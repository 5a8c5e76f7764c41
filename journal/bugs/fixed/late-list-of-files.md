# A late write replaced a newer list of the files that clones were reading

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the later fixes to upkeep](../../reviews/checked-later-upkeep-fixes.md), as a suspicion.
- **Showed:** A server's first list landed again after its second, or a slow peer wrote it then. A sweep took a pack that only the second named. That clone would break if its disk then damaged the pack.
- **Cause:** Each list was a plain write of the same key.
- **Fix:** A list begins with a number, and is swapped in only over a lower one. A swap that stalls is tried again after 1, 2 and 4 s. Earlier builds read the number as a key that no file has.
- **Test:** `TestLateListOfFilesReplacesNoNewerOne`, `TestSlowPeerReplacesNoNewerListOfFiles` and `TestListOfFilesOutlastsAWriteThatStalls` in `maintain`.
- **Cost:** A read before each write of a list.
