# A server whose address for the bucket led to an empty store went on working

2027-01-05. **Fixed.** Class: lost data.

- **Showed:** It stayed ready, said that repositories did not exist, and committed a healthy server's pushes into the wrong
  store.
- **Cause:** "No such object" was believed of whatever store answered.
- **Fix:** A server reads `cluster/id` after every missing object, empty listing and new index, before every deletion, and
  after other reads if it has not for 2 s. If that is missing or different, every call fails, the server leaves the rankings,
  and `/readyz` says why, until it is back. The healthy server no longer takes a committer's word either: see [the copied
  bucket](bug-copied-bucket-joins.md). A store that changes and changes back between an answer and its check is not seen, and
  for 2 s another cluster's index of the same name can be read.
- **Test:** `TestAnotherStoreIsNotTakenForOurs` and `TestCheckThatHangsHoldsUpNoOther` in
  `bucket`, and `TestServerWhoseStoreHasChangedRefuses` in `server`.
- **Cost:** One more read, which callers share, in each of those cases: two for a new repository, and one for the first
  request to an idle server. A bucket that is emptied on purpose needs its servers restarted.
