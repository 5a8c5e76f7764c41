# During and just after an overload, the failover from a paused committer takes about 4 s

2027-01-09. **Fixed.** Class: broken promise. It came with [the fix of overload](../open/overload-slows-the-committer.md).

- **Found by:** An independent reading of that fix, whose entry had it only as a cost.
- **Showed:** Under a fake clock, a committer was paused 2 s after an overload. A push through another server took 4.15 s, where `failover-time` promises under one. 30 s after the overload the promise held.
- **Cause:** While a server turns pushes away, each late ping doubles its watchdog's 250 ms, up to 4 s. Each calm 5 s undo one doubling.
- **Tried:** [Less patience left a working committer](../../decisions/progress.md#wrong-guesses) hundreds or thousands of times a run.
- **Fix:** 2027-01-10. [In an overload the patience follows the slowest ping of the last 2 s,](../../decisions/credits.md#patience) and is one doubling when they are prompt. The failover then takes 0.6 s.
- **Cost:** A committer that is paused while its pings are taking over 120 ms is still left after 1 to 4 s. Nothing tells it from one that is starved.
- **Test:** `TestCommitterThatIsPausedInOrAfterAnOverloadIsLeftInASecond` in `commit`.
