# With the guide's settings, nginx failed pushes and clones in every rolling restart

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** Three servers were drained and restarted in turn. Behind HAProxy nothing failed. Behind nginx, four pushes and clones got 502.
- **Cause:** nginx does not check `/readyz`, and [`proxy_next_upstream off`](balancer-repeats-delete.md) also forbids it to try another server when a connection is refused.
- **Fix:** Only PUT and DELETE, which nginx would repeat after sending them, have that setting. For those, the guide says to mark the server `down` first.
- **Test:** `TestNginxGoesRoundAStoppedServer` and `TestNginxRepeatsNoPost` in `lab/e2e`.
