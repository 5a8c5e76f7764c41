# Under overload a cluster finishes less, and can leave outcomes unknown

2027-01-09. **Open.** Class: broken promise.

- **Found by:** [Runs on separate machines](../../measurements/rates.md), and [of many forks](../../decisions/cheap-forks.md#what-is-left).
- **Showed:** At three times their peak, twelve servers made no swap for seconds, and left 9,652 outcomes unknown in 20 s. A hundred forks a second got pushes refused on servers that were short of processors.
- **Tried:** Four servers as processes on two cores, for 30 s each, with `kedge-lab rate --by library`. Of 6,000 pushes a second they took 1,530, and of 18,000 they took 509. **No outcome was unknown,** and no second had under three swaps. So the stall did not show, and nothing was changed.
- **Cause:** A refusal costs a read, a write and package http, on the committer too. Its peers also left it about 4,000 times in each run, by `kedge_commit_failovers_total`, and made a ninth of the swaps as its rivals. By reading, the watchdog doubles its patience only once for one slow peer.
- **Left:** A server that is itself refusing could wait longer for its committer. That would slow the failover from a paused one, so it needs a rig on which the stall shows.
- **Also tried:** Four servers, the store and the generator on five cores of a busy machine, at 12,000 pushes a second for 20 s. 401 outcomes were unknown. With the watchdog's greatest patience, and a committer that never gave up on a silent store, 3,425 were.
  That was not kept. These runs prove little: the generator was itself starved, and its own timeouts count as unknown.
- **Test:** `TestCommitterThatIsShortOfProcessorsIsNotLeft` in `commit` is expected to fail. It shows that peers leave a working committer. No test shows the unknown outcomes.
