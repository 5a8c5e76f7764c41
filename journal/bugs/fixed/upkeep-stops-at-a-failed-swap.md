# One failed swap fails `gc` or leaves a pin, and a silent one hangs a fork

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/third-session-checked.md), and a search of upkeep's other swaps.
- **Showed:** With `--retain 3s` and 12 to 18% of the store's requests faulted, `gc` failed 3 times of 40, and for the checker 15 of 20. Those that were traced had failed to swap `maintain/ticks`.
  After one failed swap of a pin, `gc` succeeded but kept an erased fork's files. After one that got no answer, `repo fork` was still waiting 100 s later.
- **Cause:** No bucket repeats a swap that may have landed, or limits its time. These callers did neither, and the release of a pin took a failure for a rival.
- **Fix:** A collection goes on raising the counter, and reports a failure only if its wait ends with one. The start of a counter and the release of a pin are tried again. Each of these swaps got 18 s, and [now has the wrapper's 9](silent-swap-fails-gc.md). With 18% faulted, `gc` then failed 0 times of 20.
  The swaps of the retention and of a repaired record were already repeated.
- **Test:** `TestGCOutlastsFailedSwaps` in `maintain` failed without each of the three repeats. `TestGCSaysWhyItCannotRaiseTheCounter` keeps a lasting failure from being hidden.
- **Cost:** A pin that others keep joining is surveyed up to six times.
