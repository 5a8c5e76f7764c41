# The list of forks leaves out one whose index is lost

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** `GET ~/forks` answered with an empty list, while `kedge repo list` marked the fork as unreadable. A fork whose index was damaged or held was listed.
- **Cause:** A key under `forks/` with no index was taken for a fork that had failed.
- **Fix:** The list asks for the name's key under `names/`, as the list of repositories does, and marks the fork as unreadable.
- **Test:** `TestListOfForksHasOneWhoseIndexIsLost` in `maintain`.
