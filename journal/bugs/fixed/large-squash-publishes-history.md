# A large squash published the history that it left out

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** After a squash of over 1 MiB from a private fork into a public repository, a client with no token fetched the fork's commits, and a key that one had added and the next removed.
- **Cause:** A large landing's pack is uploaded and linked whole, whatever the result reaches.
- **Fix:** The receiver first makes the source one commit, with the same base, tree and message, and uploads only that. The log still names the real source, for checks and for repeats.
  A rebase needs nothing, since it lands every commit's content.
- **A wrong first fix** kept that base, though the branch might gain the source's first commits meanwhile. An independent check of the first fix got a deleted file back in 23 of 33 races. The order now names those commits, and the squash is flattened again if the branch has one.
- **Cost:** A large squash's objects are checked twice. What earlier ones linked stays until it is collected or purged.
- **Test:** `TestLandings/large_squash`, `TestLargeSquashWhoseFirstCommitLandsAtAnyStepHasGitsResult`.
