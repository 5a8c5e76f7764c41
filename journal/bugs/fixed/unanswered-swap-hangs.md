# One unanswered swap hung forks, limits or the backup

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** An independent check of the core, on 9bc05f7a.
- **Showed:** The store kept one conditional write open, and answered all else. Then that server's forks of one parent hung, or its limits froze, or `bucket copy --follow` stopped in silence. 61fd4104 does so too.
- **Cause:** A swap was the only call with no limit of its own, and most callers set none.
- **Fix:** The one wrapper gives a swap up after 9 s, and a second more for each 16 KiB. Its outcome is then unknown, as after any failed swap. A committer keeps its own limits. [Callers that take turns each wait that long.](../fixed/full-store-queues-forks.md)
- **Test:** `TestUnansweredSwapEnds`. It fails without the fix.
