# On a full store, `gc --bucket` took 12 s to fail

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix for full stores](../open/full-store-cannot-be-freed.md).
- **Showed:** With nothing to free, the command printed some 15 warnings of swaps that got no answer. Before that fix it failed at once.
- **Cause:** It proposed a change though its probe had been refused, and swept only once that change had timed out.
- **Fix:** It asks the probe before each attempt. It now fails in 0.1 s.
- **Test:** `TestGarbageCanBeCollectedFromAFullStore` in `lab/e2e` also wants no swap to be tried.
