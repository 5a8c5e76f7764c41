# Some promises are wider than the manual, and than the system

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** The guarantees or the list of promises have no exception for these, which other pages admit:
  - On a folder store, a clock that is set forward shortens the retention window.
  - A revoked token's answer that has begun is finished, and so is its change that has gone to the log.
  - Four kinds of refusal are not kept as a key's answer, and an erased repository's keys end early.
  - After a 503, an earlier attempt may still apply.
  - `kedge bucket check` cannot show that a store keeps its data.
  - `mirror --push` cannot set another host's default branch.
- **Cause:** Each limit was written down where it arose, and the promise was left.
- **Left:** None has been tried yet. No promise was narrowed.
- **Test:** `TestInvalidRequestsKeyKeepsItsAnswer` in `lab/e2e` is expected to fail. It shows only the third.
