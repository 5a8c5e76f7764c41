# An earlier position was read with today's default branch

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** If the default branch changed between two pages, a listing at one position had half of each branch.
- **Cause:** The log kept only the present name.
- **Fix:** From format 7 a state keeps the last 64 changes of the default branch within the window, through an undelete too. Before those, a read must name its ref.
- **Cost:** A field in format 7. A change that an older format logged is still not seen, until it leaves the window.
- **Test:** `TestAnEarlierPositionHasItsOwnDefaultBranch`, `TestForgottenDefaultBranchIsNotGuessed`.
