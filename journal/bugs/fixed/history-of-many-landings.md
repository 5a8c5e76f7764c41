# The history of a branch with many landings could not be listed

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** 600 agents began from one commit, and each landed by a merge. `GET ~/commits` then answered 413 after about 500 commits, so it never reached one of theirs. The console uses the same code.
- **Cause:** A log takes the highest commit first, so each landing's source waits until the branch is back at its level. The cursor named all that waited, and had room for 512.
- **Fix:** If more wait, the cursor keeps its earlier commits and names the one at which to go on. The next page walks down to that again. Up to 2 million can wait.
- **Test:** `TestHistoryOfManyLandingsIsListedWhole` in `internal/server/api`.
- **Cost:** While over 512 wait, each page reads again the commits of those before it. A page that would have to read 2 GiB of commits and trees for that still gets 413.
