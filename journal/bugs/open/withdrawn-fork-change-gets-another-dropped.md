# A change can be dropped for failing beside one that can no longer land

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Shows:** Two changes share a candidate, and fail only together. The first one's token is revoked, or its fork's branch moves. The second is dropped for the failure, and then the first is dropped too.
- **Cause:** The log drops a culprit in the entry of the report. Only a server can see a token or a fork, and it looks when it builds or lands.
- **Remedy:** Land the second again. To withdraw a fork's change, cancel it.
- **A fix** leaves the drop to a step, which first asks `Lander.resume` about the search's cleared changes. There was no time for it.
- **Test:** `TestNoChangeIsDroppedBesideOneWhoseTokenHasEnded` in `api`.
