# A test waited 90 s for an import that did nothing

2027-01-05. **Open.** Class: crash or hang.

- **Showed:** Once, on an overloaded machine and a tree with changes in progress. `TestImportOutlastsCollectionsAndKills` let its stopped import go on, and the import neither made its next uploads nor printed anything.
  [An earlier failure](bug-import-gave-up-in-an-outage.md) looked alike, but its fix was in that tree.
- **Cause:** Not found. It may be a hang of `kedge import --bucket`, or a fault of the test.
- **Fix:** None. It did not recur in 464 runs, most of them at a load of 200 to 300 on 32 cores, and 210 with added pauses. The waits of the push and of the import's retries were read, without a find.
  The test now prints the import's stacks when it gives up.
- **Test:** That one. It cannot be marked as expected to fail, since nothing is known that makes it fail.
