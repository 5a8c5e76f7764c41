# Pages skipped the files of a tree that was out of order

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** With a tree that was admitted despite `treeNotSorted`, the pages of a recursive listing, a diff and a search left out four files of seven, repeated two, and ended as if they were whole.
- **Cause:** A page resumes after a path by its order, but the walk went in the tree's.
- **Fix:** The walk sorts such a tree first.
- **Test:** `TestPagesMissNothingOfATreeThatIsOutOfOrder` in `internal/server/api`.
- **Cost:** Those walks go through each tree once more, to see whether it is sorted.
