# One push could hold every replica of its repository for 19 s, in the rule on namesakes

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** [An independent check of the fixes that earlier checks made](../../reviews/checked-second-fixes.md).
- **Showed:** Under 64 protections with 255 writers each, the rule took 1.9 s for 25,000 new refs, and a push may have ten times as many. Now it takes 0.08 s.
- **Cause:** Each update searched every list of writers, and looked the same ref up once for each protection.
- **Fix:** The lists are searched once for each entry, and a name is looked up once. No verdict changes.
- **Test:** `TestRuleOnNamesakesSearchesWritersOnlyOnce` in `internal/log/wal`. The lookups were only measured.
