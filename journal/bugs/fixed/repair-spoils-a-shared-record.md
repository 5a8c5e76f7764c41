# `kedge repair` of a fork destroyed another fork's pack in a record that they share

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of fourteen fixes that had not been staged](../../reviews/checked-fourth-fixes.md).
- **Showed:** Two forks used different packs in one of their parent's records. The bucket damaged the first fork's. Its repair was given a copy that was damaged, or cut short, only in the other's.
  It said success, and the other fork, which had been whole, failed `verify`.
- **Cause:** A copy was checked only for the packs that the repair knew of, and then replaced the whole record. [The earlier fix](repair-skips-a-second-pack.md) knew of them all only in a parent's repair, and only if it could open every fork.
- **Fix:** If only packs of a record can be checked, only those are taken from the copy. The bucket's other bytes stay, and the copy supplies those that it lacks.
- **Test:** `TestRepairOfAForkKeepsTheRestOfABorrowedRecord` in `internal/repo/maintain`.
- **Cost:** A fork's repair no longer mends damage to other packs in that record. The parent's repair does, as does that of whoever uses them.
