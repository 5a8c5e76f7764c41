# `verify` of a parent skipped the files that only its forks needed

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A reading of the code.
- **Showed:** A parent was called sound though a pack or an LFS object under its name, which a fork needed, was lost. And after `undelete --as` and a push that mended a lost LFS object, `repair` of the old name passed while `verify` failed.
- **Cause:** Only `repair` read the forks' logs.
- **Fix:** `verify` reads the members of each pin that names a file which it has not checked, and all of them if an LFS object is lost. A fork's own faults are passed over, and so is a lost LFS object that the parent has been sent again: only the fork's `verify` reports that.
- **Test:** `TestVerifyOfAParentReadsWhatOnlyItsForksNeed` and `TestVerifyAndRepairAgreeOnARepositoryThatWasUndeletedElsewhere` in `maintain`.
- **Cost:** A parent's `verify` may open every fork's log, one at a time. It was not timed.
