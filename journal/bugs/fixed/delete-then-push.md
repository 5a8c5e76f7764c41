# One push made a mistaken deletion permanent

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Known from an earlier round.
- **Showed:** A repository was deleted, and an agent's next push began a new one under its name. The deleted one could not be had back.
- **Cause:** A log held one repository at a time.
- **Fix:** The log keeps each deleted repository for the retention window, and `kedge repo undelete` forks it.
- **Test:** `TestDeletedRepositoryOutlastsASuccessorAndItsCollection` in `server` knows no mechanism.
  `TestDeletedRepositoryLastsForTheWindowAndNoLonger` and `TestDeletedForkKeepsItsPins` in `internal/repo/maintain`.
