# After a restart, a server deleted the only good copy of a lost file

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A server had reported a damaged pack. Ten minutes after a restart its copy was gone, and the alert had cleared. Other reads could evict it sooner.
- **Cause:** [What a cache keeps](cache-evicts-the-only-copy.md) was known only in memory. A new run asked only whether each file had its length, and only after 5 s. The test of restarts told the new run what to keep.
- **Fix:** The cache writes what it keeps, and why, to its folder within a second. The next run keeps that from its start, until it has checked those bytes again. So it does with a loss that a peer reports.
- **Test:** `TestOnlyCopyOfADamagedFileOutlastsRestartsUntilTheRepair` in `maintain`, and `TestKeptFileOutlastsOtherReadsAndRestartsUntilItIsReleased` in `cache`.
