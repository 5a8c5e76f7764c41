# A janitor cannot delete the refs that it has just fetched by name

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** In a large repository, a fetch of 51 idle branches by name was followed by a push that deleted them. It was refused from the 33rd on, though the manual allows it.
- **Cause:** One fetch marked at most 32 refs as used. That bound is older than [the rule](../../decisions/one-rule-for-pruning.md), and the manual did not give it.
- **Fix:** A fetch marks up to 256, as a push does, and the manual says so.
- **Test:** `TestPushOfSeveralRefsDeletesOnlyThoseInUse` in `lab/e2e`.
