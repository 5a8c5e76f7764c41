# A test waited 90 s for an import that did nothing

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** Once, on an overloaded machine and a tree with changes in progress. `TestImportOutlastsCollectionsAndKills` let its stopped import go on, and the import neither made its next uploads nor printed anything.
  [An earlier failure](import-gave-up-in-an-outage.md) looked alike, but its fix was in that tree.
- **Cause:** The stopped import was in the test's process group. If whatever started the test in the background exits just then, that group is orphaned, and the kernel sends SIGHUP. The import dies without a word, and the test waits for its next upload.
  That was staged with a launcher that exits once the import is stopped. It gave the same silence, and the same wait of 90 s. Nothing was kept of the first failure that could prove it to be this.

  No hang of the import itself has been found: not in 464 runs of the test, nor in 35 imports that were stopped 1,091 times. 72 more were stopped for 16 or 17 s, at each request of their start or at times throughout it, and all succeeded.
- **Fix:** The import has a process group of its own, which is not orphaned while the test runs. If the test gives up, it prints the import's stacks and how it ended.
- **Test:** `TestStoppedCommandOutlastsTheTestsLauncher` in `admin`. It starts a command as that test starts its import, stops it, and kills the launcher. Without the fix the command died of SIGHUP in 100 runs of 100.
