# A store that briefly holds writes gets pushes refused as an overload

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix of overload](../open/overload-slows-the-committer.md).
- **Showed:** A server of two processors took 350 pushes a second while the store held writes for 4.5 s, and answered reads. About 1,400 listings got 503, as at `61fd4104`. With that fix, so did up to 747 pushes that only post.
- **Cause:** No outage is noted while reads are answered, so the window fills as it does behind a slow log.
- **First fix:** While the processors were idle, a POST was refused only once those in progress had waited 5 s on average. Listings were still refused.
- **Fix:** 2027-01-10. [Credits](../../decisions/credits.md) replace the window. A wait for the store is no backlog of any stage.
- **Test:** `TestBriefOutageOfWritesTurnsAwayNoPush` in `flow`, and `TestSlowOrSilentStoreCostsNoCredit` in `commit`.
