# Not all of a server's memory is counted against --memory

2027-01-09. **Open.** Class: crash or hang.

- **Found by:** Reading the code, and the peak heap of the reference load.
- **Showed:** The heap reached 3,392 MiB while a history was loaded. [One restore can take 600 MB](../fixed/restores-fill-memory.md), whatever the budget, and a request is counted as at most half of the large pool, whatever it takes.
- **Tried:** A history of 1.56 GB was loaded into one server. Its anonymous memory peaked at 2,246 MiB with `--memory 4GiB`, at 805 MiB with 1 GiB, and at 466 with 512 MiB. So that peak follows the budget. Restores and crafted objects were not run again.
- **Cause:** Work that is larger than its pool must still run. A restore that the log has accepted must be applied by every replica.
- **Left:** A restore's changes could be kept in a table on the disk.
- **Test:** None could be made: the symptom is the peak of a real heap, which depends on when the collector runs.
