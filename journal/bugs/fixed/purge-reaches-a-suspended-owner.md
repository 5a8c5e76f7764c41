# A purge erased a suspended owner's deleted fork

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `purge-reaches-a-suspended-owner.sh`.
- **Showed:** A token for two owners purged the one that was not suspended, with `--forget-deleted`. That named the other's refs, and erased its deleted fork for good.
- **Cause:** A suspension was checked only for the repository in the URL. For each fork the purge asked only the token's patterns.
- **Fix:** `Gate.Visit` is the one way to any owner's names, and a request remembers each owner that it has visited. The purge asks it for each name. A fork that is refused counts as outside the token. A suspension that comes later ends the purge, and waits for that.
- **Test:** `TestNoRouteOrCommandPassesASuspensionOrARevocation` in `lab/e2e`, which has a row for each route and command; `TestSuspensionEndsAPurgeThatHasReachedItsOwner`.
- **Cost:** One more lookup in memory for each check of a request. A purge that a server of format 9 runs still has the fault.
