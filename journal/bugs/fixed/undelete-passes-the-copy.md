# An undelete after a move took a log beyond its backup

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** While the retained history spanned a move to a copy, `undelete --as` a used name doubled the position, from 4.3 to 8.6 trillion. If the bucket was lost before the next pass, the copy went on at 5.4 trillion, and could give a lost position to another commit.
- **Cause:** The past was shifted by its whole span, with the move's gap inside it.
- **Fix:** A shifted past's long gaps are shortened. The entry carries the shifted segments, so no verdict changes.
- **Test:** `TestUndeleteAfterAMoveLeavesTheCopyAhead` in `bucketcopy`.
