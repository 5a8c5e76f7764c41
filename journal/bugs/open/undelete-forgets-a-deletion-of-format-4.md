# A deletion of format 4 was forgotten within its window, at its undelete

2027-01-09. **Open.** Class: broken promise.

- **Found by:** Random histories that begin on the program of format 4.
- **Shows:** After two moves to a copy, several purges and reuses of its name, a repository that format 4 had deleted is undeleted under its own name. That succeeds, but the log then no longer has the deletion, 48 minutes into a window of 60.
- **Cause:** By reading, and not confirmed: the undelete could not pin some files, so it copied them, and then ended the deletion on purpose (`Fork.Replaces`). The fork of format 4 has no pins of its own, and its hold ends once a later repository of the name has some. The undelete does not join those.
- **Left:** Nothing has been tried.
- **Test:** Seed 4 of `TestRandomHistoriesWithCopiesAndPauses` in `maintain` is expected to fail.
