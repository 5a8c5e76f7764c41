# `kedge repair` of a parent succeeded while a file that only its forks use was damaged

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the later fixes to upkeep](../../reviews/checked-later-upkeep-fixes.md).
- **Showed:** A parent had let go of a pack that a fork still used, and the bucket damaged it. Or the parent had been purged, and the bucket damaged or lost one of its LFS objects.
  A repair of the parent put nothing back, and ended with status 0.
- **Cause:** It looked at a fork only if a held file was absent from a listing, and never for LFS objects.
- **Fix:** It asks the forks for the hashes of all that is held and that it has not read yet, and reads each key once. What a fork stores for itself is left to that fork's repair.
- **Test:** `TestRepairOfAParentReadsWhatOnlyItsForksHold` in `internal/repo/maintain`.
- **Cost:** A repair reads what is held too. It opens a fork for each set of held files, or every fork if the parent has been purged.
