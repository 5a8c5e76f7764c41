# A running sweep deletes a deleted fork's files though `repair` has succeeded

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** [An independent reading](../../reviews/third-session-checked.md) of [an earlier fix](repair-fails-after-undelete-as.md).
- **Showed:** A deleted fork had lost its pin. While `gc` of its parent waited to hear of clones, `repair` pinned the files again and exited with 0. The sweep then deleted them, and the undelete failed.
  Tests showed two more such races. A sweep deleted the files between the repair's reading and its pinning. And a collection emptied the new pin, which it had found before its member.
- **Cause:** A sweep lists the pins once, since an ordinary pin is made only on files that are in use. A repair's pin is not. Nor did the repair join it as a fork does.
- **Fix:** A sweep lists the repairs' pins before it deletes each page of keys. A repair joins its pin, and then reads the files again. [A deletion that is already on its way](deletion-outlasts-a-repair.md) remains.
- **Test:** `TestRepairDoesNotVouchForWhatASweepMayStillDelete` in `maintain`. [A later rule](../../decisions/repairs-need-proof.md) replaced this fix and its tests.
- **Cost:** One listing for each page from which a sweep deletes. A repair that finds a lost pin reads everything twice.
