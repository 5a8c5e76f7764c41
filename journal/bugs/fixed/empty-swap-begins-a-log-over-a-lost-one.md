# A swap that linked nothing began a new log over a lost index

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the fix for [a lost index](lost-index-erases-the-backup.md).
- **Showed:** The bucket lost an index during a `gc`, a repack or a large push. The server wrote a new, empty one, and `gc` then deleted every file of the repository, and exited 0.
- **Cause:** The committer looked for a lost log only if the swap had an entry that followed others. An entry with files of its own is preceded by a swap that has none.
- **Fix:** It looks before any swap that would create the index, unless all that is in it or waiting was prepared for an empty log, whose proposer has looked already.
- **Test:** `TestPushWithAPackBeginsNoLogOverALostOne` in `log/commit`.
- **Cost:** None for a new repository.
