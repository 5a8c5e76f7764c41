# A suspended tenant could delete its owner's webhooks

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `suspended-tenant-deletes-its-hooks.sh`.
- **Showed:** Creating a hook of `OWNER/*` got 403, and deleting one got 200.
- **Cause:** Each route asked about the suspension for itself, and this one did not.
- **Fix:** The one function that logs a change of those hooks visits their owner. So a suspension also waits for such a change.
- **Test:** `TestNoRouteOrCommandPassesASuspensionOrARevocation` in `lab/e2e`, which has a row for each route and command.
- **Cost:** None.
