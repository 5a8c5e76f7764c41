# A position that nobody could have seen let a repository be deleted

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check.
- **Showed:** `DELETE ~?since=999999` deleted a repository at position 2, whatever had been pushed to it. A script that gives another repository's position does the same. So did a restore, and calls that publish or loosen.
- **Cause:** Any `since` satisfied the rule, and one ahead of the log binds nothing.
- **Fix:** For those calls such a position counts as none, and gets 428. Other calls need no position, so they still take it.
- **Test:** `TestEveryRouteThatDestroysOrPublishesNamesWhatItHasSeen`.
