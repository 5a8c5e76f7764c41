# A repair forgets the LFS objects that were lost with their table

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** [An independent check](../../reviews/checked-forks-and-catalogs.md).
- **Showed:** The bucket lost an object and the table that named it. The backup had the object, but was older than the table. `kedge repair` put back nothing and exited 0, and `kedge verify` then called the repository sound.
- **Cause:** The table was rebuilt from a listing of the bucket alone. A table is written anew after every 64 uploads, so a backup often lacks the present one.
- **Fix:** The new table also names the backup's objects, and the repair then puts them back. A fork gets only those from before it was made.
- **Left:** An object that both have lost was forgotten with its table. That has since been [fixed](repair-hides-an-lfs-loss.md).
- **Test:** `TestRepairPutsBackLFSObjectsThatWereLostWithTheirTable` in `maintain`.
