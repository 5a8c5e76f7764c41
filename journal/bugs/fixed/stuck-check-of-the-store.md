# A request failed with its check of `cluster/id`, though later checks had passed

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the fixes that earlier checks made](../../reviews/checked-second-fixes.md).
- **Showed:** In a test, three reads of the id got no answer for 10 s, and a fourth was answered at once. Three requests failed. All servers read that
  one key, so a store that turns some of its reads away would do this to a large cluster.
- **Cause:** Whoever had sent a check waited for that very one, and went on retrying it.
- **Fix:** A check that is answered ends the earlier ones, and answers for them.
- **Test:** `TestLaterCheckAnswersForOneThatIsStuck` in `internal/bucket`.
