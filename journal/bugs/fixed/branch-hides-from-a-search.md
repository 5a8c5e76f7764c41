# A branch hid its files from a search, and `may_land` ignored who asked

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/rules-changes.md).
- **Showed:** A search of a branch left out, with no word, each file that the branch's own `.gitattributes` marked `-diff`, or that had a zero byte. A comparison said `may_land` to a reader, and to a subject that the protection's `writers` left out.
- **Cause:** Only diffs had been taught to distrust the commit that they show. A comparison never looked at its caller.
- **Fix:** A search uses the rules of a diff: a file is hidden only if the default branch's rules and the commit's agree, and never in a fork. A file with a zero byte that matches is listed as `binary`, as `git grep` names it, unless the default branch has the same file. A diff already lists such a file. `may_land` asks what a landing asks of the token and of `writers`, after all else, so a reviewer still sees what the change lacks.
- **Cost:** A search of any other tree than the default branch's runs its pattern over binary files too, which it had already read.
- **Test:** `TestNoBranchHidesItsFilesFromASearch` and `TestCompareSaysWhetherItsCallerMayLand` in `api`. `TestGeneratedSearchesAreGits` now makes each of its trees the default branch.
