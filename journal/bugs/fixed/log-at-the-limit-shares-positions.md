# A log that has skipped to 2⁴⁸ shares positions with its imported copy

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent reading of the journal, which [admitted it](import-stays-below-old-positions.md).
- **Showed:** Whoever may write an empty repository can skip it to the limit. An import of its export cannot skip further, so a `since` of the old log passes for one of the new.
- **Cause:** Positions are bounded, to stay exact in JSON. Racing skips cannot pass 2⁵².
- **Fix:** A writer's skip still ends at 2⁴⁸. An administrator's goes on, in several entries, to just under 2⁵². An import or a mirror that cannot get past the old log now fails, where it had asked for less. No verdict changes.
- **Test:** `TestImportOfALogAtTheLimitStaysAhead` in `wal`, and `TestImportOfALogAtTheLimitSharesNoPosition` in `admin`.
- **Cost:** Such an export needs an administrator. One from beyond 2⁵² − 2⁴⁰ is refused, and can only be pushed with Git, as a new repository.
