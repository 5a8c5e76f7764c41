# `kedge usage` listed a repository that had never existed

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients.
- **Showed:** For `Acme/Web` it also listed `acme/web`, and `--by-owner` billed that to `acme`.
- **Cause:** The claim on a spelling is in the log of the name in lower case, and usage made a row of any name with a file.
- **Fix:** It reads the log of a name that stores no pack or LFS object, and leaves it out if it has never had a repository. That covers logs that hold only refusals too.
- **Test:** `TestUsageListsNoNameThatWasOnlyClaimed` in `lab/e2e`, and `TestNameThatNeverHadARepositoryIsNotListedWhateverItsLogTakes` in `usage`.
- **Cost:** A few reads for each repository that has only records, 64 at a time, where a count used only to list. It was not measured. Reading only logs of up to 8 KiB cost less, and still listed a name with many refusals.
