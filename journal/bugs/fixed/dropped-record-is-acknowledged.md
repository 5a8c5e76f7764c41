# Pushes were acknowledged on top of a record that the store had dropped

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `restored-in-mid-push.sh` and `STRICT=1`.
- **Showed:** The store lost a push's record between its write and its swap. The next swap dropped the index's copy of it. Both pushes were acknowledged, and no cold server could read the log. A record that the store damaged did the same. So did a file of a restore, a repack or a checkpoint, and an LFS object. A fork that was purged and put back under a running server took pushes without its pins.
- **Cause:** [A confirmed write was trusted](../../decisions/trusted-writes.md), and only a push's uploaded pack was looked for.
- **Fix:** [Each writer looks for its file after the swap](../../decisions/looking-after-the-swap.md), and holds the repository on a miss. A record or a page is stored again first. A fork's pins are read beside each push. An LFS upload whose object has gone is not acknowledged.
- **Test:** `TestRecordThatTheStoreSpoilsIsWrittenAgainAndHoldsTheRepository`, `TestPageThatTheStoreDropsIsWrittenAgainAndHoldsTheRepository`, `TestUpkeepLosesNothingThoughTheStoreDropsOneOfItsFiles`, `TestServerThatMissedAForksPurgeAndReturnStillMakesItSafe` and `TestUploadWhoseObjectIsRemovedBeforeItsEndIsNotAcknowledged`. The simulation drops a record in a quarter of its plain schedules, and has the planted bug `no-look-for-the-record`.
- **Cost:** One read for each record of a busy log, and two for a push to a fork. No push waits for them. [The decision](../../decisions/looking-after-the-swap.md#what-it-costs) has the counts, and what no look can notice.
