# A server whose address for the bucket led to an empty store went on working

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** It stayed ready, said that repositories did not exist, and committed a healthy server's pushes into the wrong
  store.
- **Cause:** "No such object" was believed of whatever store answered.
- **Fix:** A server reads `cluster/id` after every missing object, listing, new index and read of a whole object, but for an
  index that continues the one that it knows, and before every deletion. If that is missing or different, every call fails, the server leaves the rankings,
  and `/readyz` says why, until it is back. The healthy server no longer takes a committer's word either: see [the copied
  bucket](copied-bucket-joins.md). A store that [changes and changes back](store-changes-and-changes-back.md) is not seen.
  An independent check found three gaps in the first fix, now closed: for 2 s another cluster's index or listing was believed,
  commands with `--bucket` checked nothing, and on a store that took over 100 ms the checks were not shared.
- **Test:** `TestAnotherStoreIsNotTakenForOurs` and `TestCheckThatHangsHoldsUpNoOther` in
  `bucket`, and `TestServerWhoseStoreHasChangedRefuses` in `server`; `TestChecksAreSharedOnASlowStore` in `bucket`,
  `TestAnotherClustersIndexIsNeverConfirmed` in `propose`, and `TestCommandWhoseStoreChangesSaysSo` in `e2e`.
- **Cost:** One more read, which callers share, in each of those cases: two for a new repository, and one for a listing or the first
  request to an idle repository. All go to one key, from each server one at a time, or ten a second if the store is slow. A bucket that is emptied on purpose needs its servers restarted.
