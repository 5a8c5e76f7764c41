# During and just after an overload, the failover from a paused committer takes about 4 s

2027-01-09. **Open.** Class: broken promise. It came with [the fix of overload](overload-slows-the-committer.md).

- **Found by:** An independent reading of that fix, whose entry had it only as a cost.
- **Showed:** Under a fake clock, a committer was paused 2 s after an overload. A push through another server took 4.15 s, where `failover-time` promises under one. 30 s after the overload the promise held.
- **Cause:** While a server turns pushes away, each late ping doubles its watchdog's 250 ms, up to 4 s. Each calm 5 s undo one doubling.
- **Tried:** [Less patience left a working committer](../../decisions/progress.md#wrong-guesses) hundreds or thousands of times a run.
- **Left:** A ping cannot tell a starved server from a paused one. The patience could end sooner once pings are prompt again; that was not tried.
- **Test:** `TestCommitterThatIsPausedAfterAnOverloadIsLeftInASecond` in `commit` is expected to fail.
