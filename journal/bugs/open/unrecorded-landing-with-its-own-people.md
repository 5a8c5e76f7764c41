# Where no row tells of a landing, some repeats are still not known

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** The fix of [the other cases](../fixed/landing-without-a-record-lands-again.md).
- **Shows:** The repository came by an export or a mirror, or the landing is from below level 9 and has left the window. A repeat is then merged like a new change, if the first request gave its own author or committer, if its rebase dropped a commit, or if the repeat is of an earlier commit of a squash.
- **Cause:** Nothing in the commits ties such a landing to its source. To take any commit with the same change for a copy would call a change landed that someone had only picked and reverted.
- **Remedy:** Before a move, let the agents settle their unanswered landings.
- **A fix** would carry the rows in exports and mirrors. For level 8 the fact is gone.
- **Test:** `TestLandingWithItsOwnCommitterIsKnownWhereNoRecordIs` in `lab/e2e`.
