# A lost ref table could not be repaired once its repository had returned to the name that owns it

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A repository was renamed, and after the window renamed back. The bucket lost its ref table. `repair` failed with "no such object", and no rescue began.
- **Cause:** The rule for losses assumed that a replayed fork's tables are under another name, and so took this one for swept.
- **Fix:** It looks in every replayed fork.
- **Test:** `TestRepairPutsBackATableThatARenameHasBroughtHome` in `maintain`.
- **Cost:** Judging a missing table of the repository's own reads all the records since the checkpoint.
