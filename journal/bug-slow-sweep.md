# A requested sweep takes seconds for each repository that has garbage

2027-01-05. **Open.** Class: broken promise.

- **Showed:** `kedge-lab torture drill odd-requests --seed 9415`, with the full load, broke `no-starvation` twice on 87568c5. One `kedge repo sweep` took 95 s.
  The next had visited 61 repositories after 160 s, and was still reporting progress. No rule of safety broke.
- **Cause:** A sweep collects one repository after another, and the load leaves hundreds that have fallen idle. Under a fake clock, at 30 ms a call of the store, each takes 2.6 s, which is the pace of that run.
- **Fix:** None was tried; it was found after the last change to the code. The rule allows any request 15 s, and no pace would bring a sweep of every bucket under that.
  So either the rule must judge a sweep by its progress, or the sweep must answer before it is done. Neither the rule nor the drill was changed.
- **Test:** `TestSweepOfManyIdleRepositoriesEndsInTime` in `maintain`, expected to fail.
