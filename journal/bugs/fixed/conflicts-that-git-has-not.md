# Landings found conflicts where Git has none, with no rename

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors, and one of every promise.
- **Showed:** An addition to a folder that the other side had emptied; a file that both sides made a folder, as in a repeated squash; and a text of over 4 MiB that both changed.
- **Cause:** The first was taken for a renamed folder, unseen. Any path that was both a file and a folder was a conflict. A bound on size was reported as one.
- **Fix:** A removed folder is in doubt only if one of its files may have been renamed. A path's file and folder are merged apart, and conflict only if both are left. Texts are merged up to a landing's 64 MiB, and beyond that the answer is 422.
- **Cost:** A merge that adds to an emptied folder reads all of one side's changes.
- **Test:** `TestConflictsNameTheirPaths`. `TestRandomMerges` holds the results to Git's.
