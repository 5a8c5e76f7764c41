# A mapped file that was cut short ended the process

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** A cache file was cut short under a clone, a file's reader or a peer's call, and the server died of SIGBUS. Those three were fixed already, since blocks are now copied under a guard. A scratch file that was cut short under a push or a repack still did it.
- **Cause:** Only some readers of mapped files were guarded.
- **Fix:** Package `guard` turns a bad page or a panic into an error, logs it and counts it in `kedge_panics_total`. Every request runs under it, and so do each step of upkeep, each job in scratch space, the stacker, and the goroutines that those start to read objects. A fetch's keep-alives stop in any case.
- **Test:** `TestScratchFileThatIsCutShortFailsOnlyItsPush` in `git/ingest`; `TestAnswerIsClosedAfterAPanic` in `git/upload`; `TestFailuresAreLoggedAndCounted` in `base/guard`.
