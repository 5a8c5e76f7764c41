# Git's requests for the owner `peer` were taken for calls between servers

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of clients and proxies.
- **Showed:** `peer/web` could be created, but through the guide's nginx or HAProxy Git said "repository not found".
  Straight to a server its requests were served, but as urgent ones, with no line in the access log, and were not told of a drain.
- **Cause:** The guide and the server took every path under `/peer/` for a peer's call.
- **Fix:** Only `/peer/NAME` is one. A repository's paths are longer.
- **Test:** `TestRequestsOfTheOwnerPeerAreNotTakenForPeersCalls` in `internal/server`, and `TestTheGuidesBalancers` in `lab/e2e`.
- **Cost:** A proxy needs the guide's new rule, if there is such an owner.
