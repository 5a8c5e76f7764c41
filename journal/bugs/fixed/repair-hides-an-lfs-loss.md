# `repair` forgot an LFS object that was lost with its table

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** The bucket lost an object and its table, both later than the backup. `repair` exited 0, and `verify` then said "sound", while `main` pointed to an object whose download got 404.
- **Cause:** The new table named only what was found. A fork's guard and an undelete rebuilt tables in the same way.
- **Fix:** All three use `Job.SalvageLFS`. If the keys that it finds give a table with the lost one's hash, nothing is missing. Otherwise it names each other object that the repository points to, which then counts as lost. A later repair finds it in a copy by its id. Comparing counts lost, since one upload that was never acknowledged would hide one loss.
- **Test:** `TestLFSObjectThatIsLostWithItsTableIsNotForgotten` and `TestLostTableAloneMakesNoLossOfAnObjectThatWasNeverUploaded` in `repo/maintain`.
- **Cost:** Where the hash cannot be matched, a pointer to an object that was never uploaded counts as a loss too, until it is pushed.
