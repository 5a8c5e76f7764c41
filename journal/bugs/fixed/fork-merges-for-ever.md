# An idle fork was merged for ever

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `fork-merges-for-ever.py`.
- **Showed:** A fork of 280 MiB took one commit off its default branch. Its `gc` never returned, and with no request its bucket grew by 30 MB a second.
- **Cause:** The plan of a reversal and the merge that carried it out each had their own idea of a large repository. Only the second counted borrowed packs. So the merge only copied, and the copy was planned again.
- **Fix:** Both ask `isLarge`. And whatever is planned, a merge is discarded before its upload unless it lessens a count of its packs: the ordinary ones, then those not searched, then those not reversed, then all. That cannot fall for ever.
- **Test:** `TestForkThatIsRewoundComesToRest`, `TestMergeThatGainsNothingIsNotUploaded` and `TestUpkeepComesToRestWhateverItsThresholds` in `maintain`. The last also has purges in forks, and level 8.
- **Cost:** None.
