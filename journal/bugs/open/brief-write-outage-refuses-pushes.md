# A store that briefly holds writes gets pushes refused as an overload

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix of overload](overload-slows-the-committer.md).
- **Showed:** A server of two processors took 350 pushes a second while the store held writes for 4.5 s, and answered reads. About 1,400 listings got 503, as at `61fd4104`. With that fix, so did up to 747 pushes that only post.
- **Cause:** No outage is noted while reads are answered, so the window fills as it does behind a slow log.
- **Fix:** While the processors are idle, a POST is refused only once those in progress have waited 5 s on average, or other pushes are being refused.
- **Left:** Listings are still refused, and no fix has been tried. A receiver writes nothing itself, so it would have to take a log that stands still for an outage.
- **Test:** `TestPushesThatNeverListAreBoundedToo` in `flow`. `TestBriefOutageOfWritesTurnsAwayNoListing` is expected to fail.
