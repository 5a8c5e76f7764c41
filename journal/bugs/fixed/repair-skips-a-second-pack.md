# `kedge repair` of a parent succeeded while a second fork's pack in one record was damaged

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the fixes that nobody else had read](../../reviews/checked-third-fixes.md).
- **Showed:** Two pushes shared a record. Two forks were made before a fold, and each merged away the pack that the other kept. With one of the packs damaged, the parent's repair found nothing wrong.
  With the other damaged, it put back a copy in which the first was damaged, and said success.
- **Cause:** [It read each key once](repair-skips-what-forks-hold.md), though it had read only one fork's part of it.
- **Fix:** A record of which only packs are in use is read pack by pack, for every fork that holds it. It is put back last, from a copy that is good for all of them.
- **Test:** `TestRepairReadsEachForksPackInOneRecord` in `internal/repo/maintain`.
- **Cost:** A repair opens every fork that holds such a record.
