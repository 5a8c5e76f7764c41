# An escaped letter took a stranger past HAProxy to the metrics

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** With the guide's settings, `/%6detrics` gave the metrics, and `/%70eer/` reached the peers' handler, which refused it.
- **Cause:** HAProxy compares a path as it is spelled, and the server decoded it.
- **Fix:** The server answers 404 if the first part of such a path has an escape.
- **Test:** `TestTheGuidesBalancers` in `lab/e2e`.
