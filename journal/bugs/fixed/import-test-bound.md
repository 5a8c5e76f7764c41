# Tests of import, export and collection could fail with nothing wrong

2027-01-05. **Fixed.** Class: test.

- **Found by:** The independent check at the start of the round.
- **Showed:** `TestImportOutlastsCollectionsAndKills` failed 2 runs of 37. By reading, three others assumed that a server replaces no pack
  by itself.
- **Cause:** The bound on the last run's bytes was just under what is left if each killed run lands one commit.
- **Fix:** The bound is now what is really left, so that not one commit may be sent again, and each killed run must land a commit.
  `TestOneCollectionShrinksTheStore` measures once upkeep has settled. `TestVerifyFindsALostPack` deletes again if upkeep wrote a pack
  meanwhile. In `TestExportOfOlderPositionAgainstCollection` the server first hears of the repository once the export waits, and every pack
  that it waits for must be gone.
- **Test:** Those, in `internal/admin`.
