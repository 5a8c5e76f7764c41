# Not all of a server's memory is counted against --memory

2027-01-09. **Partly fixed.** Class: crash or hang.

- **Found by:** Reading the code, and the peak heap of the reference load.
- **Showed:** The heap reached 3,392 MiB while a history was loaded. [One restore could take 600 MB](../fixed/restores-fill-memory.md), whatever the budget, and a request is counted as at most half of the large pool, whatever it takes.
- **Measured:** A history of 1.56 GB was loaded into one server. Its anonymous memory peaked at 2,246 MiB with `--memory 4GiB`, at 805 MiB with 1 GiB, and at 466 with 512 MiB. One of 6.2 GB peaked at 2,770 MiB with 4 GiB. So that peak follows the budget.
- **Cause:** Work that is larger than its pool must still run. A restore that the log has accepted must be applied by every replica.
- **Fix:** A server refuses a restore whose changes need over half of its memory. A count of the live heap after a collection showed that the estimate for a change was too low, by 1%, and it was raised by an eighth.
- **Tried, and undone:** What a request needs beyond half of its pool went to another pool, with one holder at a time. The pools' rule for fairness then had two tenants cut off each other's requests: five of six failed.
  And an honest slow client lost its place, in `TestOnlyClientsBelowTheHonestRateGiveWay`. Without that rule, one tenant's slow reader would stop every other's large requests.
- **Left:** Up to three requests of a pool can each take more than they are counted for. Only the watch on the heap stops them, after the next collection.
  A server with less memory than the one that took a restore still applies it. For that, its changes and its event would have to be kept in a table on the disk.
- **Test:** `TestRestoreKeepsNoMoreMemoryThanItAsksFor` in `wal`; `TestServerTakesNoRestoreThatItsMemoryCannotHold` in `push`.
  `TestRequestsThatOutgrowThePoolStayWithinTheMemoryInSum` in `flow` and `TestRestoreThatALargerServerTookStaysWithinMemory` in `replica` are expected to fail.
- **Cost:** A restore of 3 million refs needs `--memory 2GiB`, or `kedge import --force` first.
