# Not all of a server's memory is counted against --memory

2027-01-09. **Partly fixed.** Class: crash or hang.

- **Found by:** Reading the code, and the peak heap of the reference load.
- **Showed:** The heap reached 3,392 MiB while a history was loaded. [One restore could take 600 MB](../fixed/restores-fill-memory.md), whatever the budget, and a request was counted as at most half of the large pool, whatever it took.
- **Measured:** A history of 1.56 GB was loaded into one server. Its anonymous memory peaked at 2,246 MiB with `--memory 4GiB`, at 805 MiB with 1 GiB, and at 466 with 512 MiB. One of 6.2 GB peaked at 2,770 MiB with 4 GiB. So that peak follows the budget.
- **Cause:** Work that is larger than its pool must still run, and nothing bounded the sum of several such. A restore that the log had accepted was applied by every replica.
- **Fix:** A server takes no restore whose changes need over half of its memory, and applies none that needs more than all of it. It refuses that repository until a checkpoint has the changes, and starts again from that.
  If the server that took the restore has written none after a minute, any that has applied it does.
- **Tried, and undone:** A further pool with one holder at a time, and the usual rule for fairness. Two tenants cut off each other's requests, and five of six failed.
  Then one of a third of the memory, for what requests need beyond half of their pool, in d565d2bd. An independent check found two hangs in plain use with `--memory 256MiB`. An API commit of 15 MB held the pool while it waited for a stacker that needed it, and one tenant's slow download kept another's push waiting for 100 s.
- **Left:** Requests that each outgrow their pool. Their estimates are too high to refuse them, and they keep their memory while they wait, so they cannot queue for it.
- **Test:** `TestRequestsThatOutgrowThePoolStayWithinTheMemoryInSum` in `flow` is expected to fail.
  `TestRestoreThatALargerServerTookStaysWithinMemory` in `replica`; `TestRestoreKeepsNoMoreMemoryThanItAsksFor` in `wal`; `TestServerTakesNoRestoreThatItsMemoryCannotHold` in `push`.
  As processes, a server with 2 GiB took three restores of 560,000 long refs. One with 256 MiB served each within about a second of the command's end, and peaked at 81 MB.
- **Cost:** A restore of 3 million refs needs `--memory 2GiB`, or `kedge import --force` first. If it has no checkpoint yet and every server with 1 GiB is gone, its repository is refused until one returns.
