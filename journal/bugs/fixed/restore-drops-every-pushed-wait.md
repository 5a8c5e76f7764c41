# A restore of one branch dropped the landings that waited for another

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** `import --replace` brought back an unrelated branch. Every change that waited by Git, from a fork or as a revert was dropped, as "the source has moved".
- **Cause:** Exports [no longer have the servers' refs](export-with-a-candidate-is-not-imported.md), and a restore deletes what its backup lacks.
- **Fix:** From level 10 it spares those of the landings whose target it leaves as it is. It still drops the others, since they may be what is being undone.
- **Left:** They are still dropped at level 9, and for a branch whose name is not in UTF-8.
- **Test:** `TestRestoreDropsOnlyTheLandingsWhoseTargetItChanges` in `internal/admin`.
