# A deletion of format 4 was forgotten within its window, at its undelete

2027-01-09. **Open.** Class: broken promise.

- **Found by:** Random histories that begin on the program of format 4.
- **Shows:** After two moves to a copy, several purges and reuses of its name, a repository that format 4 had deleted is undeleted under its own name. That succeeds, but the log then no longer has the deletion, 48 minutes into a window of 60.
- **Cause:** Not traced. It is not known whether a deletion that nobody undeletes can go early too.
- **Left:** Nothing has been tried.
- **Test:** Seed 4 of `TestRandomHistoriesWithCopiesAndPauses` in `maintain` is expected to fail.
