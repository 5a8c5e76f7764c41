# Not all of a server's memory was counted against --memory

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** Reading the code, and the peak heap of the reference load.
- **Showed:** The heap reached 3,392 MiB while a history was loaded. [One restore could take 600 MB](restores-fill-memory.md), whatever the budget, and a request was counted as at most half of the large pool, whatever it took.
- **Measured:** A history of 1.56 GB was loaded into one server. Its anonymous memory peaked at 2,246 MiB with `--memory 4GiB`, at 805 MiB with 1 GiB, and at 466 with 512 MiB. One of 6.2 GB peaked at 2,770 MiB with 4 GiB. So that peak follows the budget.
- **Cause:** Work that is larger than its pool must still run, and nothing bounded the sum of several such. A restore that the log had accepted was applied by every replica.
- **Fix:** What requests need beyond half of their pool comes from a further pool, of a third of the memory. All the pools together are then within the budget.
  A request waits there for one that computes. After 10 s, it takes the room of a tenant that has more and is waiting for its client. Of two that each wait for the other's room, the later is cut off.
  A server takes no restore whose changes need over half of its memory, and applies none that needs more than all of it. It refuses that repository until a checkpoint has the changes, and starts again from that.
  If the server that took the restore has written none after a minute, any that has applied it does.
- **Tried, and undone:** A further pool with one holder at a time, and the usual rule for fairness. Two tenants cut off each other's requests, and five of six failed.
- **Limit:** One request whose estimate is over all of the further pool runs there alone. To refuse it would refuse plain merges on a small server, since estimates are high.
  The watch on the heap cuts it off if five eighths of the budget are really live.
- **Test:** `TestRequestsThatOutgrowThePoolStayWithinTheMemoryInSum`, `TestSlowClientDoesNotKeepTheExcessFromAnotherTenant` and `TestRequestsThatGrowInTheExcessDoNotWaitForEachOther` in `flow`;
  `TestRestoreThatALargerServerTookStaysWithinMemory` in `replica`; `TestRestoreKeepsNoMoreMemoryThanItAsksFor` in `wal`; `TestServerTakesNoRestoreThatItsMemoryCannotHold` in `push`.
  As processes, a server with 2 GiB took three restores of 560,000 long refs. One with 256 MiB served each within about a second of the command's end, and peaked at 81 MB.
- **Cost:** A restore of 3 million refs needs `--memory 2GiB`, or `kedge import --force` first. If it has no checkpoint yet and every server with 1 GiB is gone, its repository is refused until one returns.
  On a small server, very large requests wait for each other, and get 503 after a minute.
