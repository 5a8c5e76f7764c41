# One silent swap failed `gc`

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of two fixes that were made side by side. No release had them.
- **Showed:** If one swap of a pin or of `maintain/ticks` got no answer, `gc` failed after 9 s.
- **Cause:** [One fix](upkeep-stops-at-a-failed-swap.md) gave those swaps 18 s and another try. [The other](unanswered-swap-hangs.md) ended every swap after 9 s, with the error of an outage, after which nothing is tried again. The first one's test did not use the real wrapper.
- **Fix:** The wrapper has the only limit, and an error of its own for it. After that error the release of a pin and the start of the counter get three tries, and a collection goes on raising the counter for its 30 s.
  The making of a pin is not repeated, so that a fork is refused in time. It gets 503 after 9 s.
- **Test:** `TestGCOutlastsFailedSwaps` in `maintain` now has the real wrapper end its silent swaps. It failed without the fix.
- **Cost:** If the store holds every swap, the release of a pin fails after 27 s, not 9.
