# A test waited 90 s for an import that did nothing

2027-01-05. **Open.** Class: crash or hang.

- **Showed:** Once, on an overloaded machine and a tree with changes in progress. `TestImportOutlastsCollectionsAndKills` let its stopped import go on, and the import neither made its next uploads nor printed anything.
  [An earlier failure](bug-import-gave-up-in-an-outage.md) looked alike, but its fix was in that tree.
- **Cause:** Not found. It may be a hang of `kedge import --bucket`, or a fault of the test.
- **Fix:** None. It did not recur in 464 runs, most of them at a load of 200 to 300 on 32 cores, and 210 with added pauses. The waits of the push and of the import's retries were read, without a find.
  A second reader found no endless wait in the stand-in's faults, the pipes to Git, or a replica's waits for a head, a verdict or a checkpoint. 35 imports were then stopped 1,091 times, at random moments and for up to 17 s,
  while their repositories were collected. None was silent for 3 s of running. Four ended with an error that they printed: three were stopped before their first push, and [one is now tried again](bug-import-gave-up-in-an-outage.md).
  The test does not watch for the import's end, so one that was killed from outside would look the same. Nothing shows that this happened.
  The test now prints the import's stacks when it gives up.
- **Test:** That one. It cannot be marked as expected to fail, since nothing is known that makes it fail.
