# A log that has skipped to 2⁴⁸ shares positions with its imported copy

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent reading of the journal, which [admitted it](../fixed/import-stays-below-old-positions.md).
- **Showed:** Whoever may write an empty repository can skip it to the limit. An import of its export cannot skip further, so a `since` of the old log passes for one of the new.
- **Cause:** Positions are bounded, to stay exact in JSON. Racing skips cannot pass 2⁵².
- **Left:** No fix was built. Under any bound, a log that has reached it leaves no room above. A lower bound for writers would only leave the same to administrators. Ordinary moves need hundreds of imports to get there.
- **Test:** `TestImportOfALogAtTheLimitStaysAhead` is expected to fail.
