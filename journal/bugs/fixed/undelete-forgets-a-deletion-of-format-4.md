# A deletion of format 4 was forgotten within its window, at its undelete

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** Random histories that begin on the program of format 4.
- **Shows:** After two moves to a copy, several purges and reuses of its name, a repository that format 4 had deleted is undeleted under its own name. That succeeds, but the log then no longer has the deletion, 48 minutes into a window of 60.
- **Cause:** A fork of format 4 has no pins of its own, and its hold ends once a later repository of the name has some. The undelete did not join those. So it copied the files, and then ended the deletion on purpose (`Fork.Replaces`).
- **Fix:** An undelete of a fork without pins joins those of its name, which it finds as `verify` does.
- **Cost:** Such an undelete lists the members of its lenders' pins.
- **Test:** Seed 4 of `TestRandomHistoriesWithCopiesAndPauses` in `maintain`.
