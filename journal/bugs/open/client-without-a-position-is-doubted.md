# A client that can be given no position has honest pushes refused

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of [the fix that causes it](../fixed/user-agent-loses-position.md).
- **Showed:** A push is refused if it makes a deleted ref again, or moves a ref from a value that it has left before. After a force-push, so is every landing on that branch. After the name's deletion, so is every push. Each lasts for the retention window.
  It hits JGit and Dulwich over plain HTTP by a host name with no `X-Forwarded-Proto`, isomorphic-git, and programs that post without listing. `--own-connections` spares Dulwich and isomorphic-git.
- **Cause:** The POST is the same bytes as a late copy, and these clients follow no redirect that the server can safely write.
- **Left:** Doubt a push after a deletion only if the deleted repository's ref had the same old value. Not tried yet.
- **Test:** `TestClientWithNoPositionMakesADeletedBranchAgain` is expected to fail.
