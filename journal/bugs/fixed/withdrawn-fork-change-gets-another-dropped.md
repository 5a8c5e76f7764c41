# A change can be dropped for failing beside one that can no longer land

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Shows:** Two changes share a candidate, and fail only together. The first one's token is revoked, or its fork's branch moves. The second is dropped for the failure, and then the first is dropped too.
- **Cause:** The log drops a culprit in the entry of the report. Only a server can see a token or a fork, and it looks when it builds or lands.
- **Fix:** A search that has cleared some changes keeps its last suspect. A server asks `Lander.resume` about those that still wait. If all may land, its step names the failed commit, and the log drops the suspect. Otherwise the step drops the one that may not, which ends the search, and the suspect is merged again. It is a step of its own, so a fork that cannot be read does not stop the chain. It binds from level 10.
- **Cost:** One more entry for such a culprit, and a read of each cleared change's fork. No more runs of CI.
- **Test:** `TestNoChangeIsDroppedBesideOneThatCanNoLongerLand` in `api`: a revoked token, a moved and a deleted branch, and no news.
