# Servers with empty disks slow a large fleet

2027-01-10. **Open.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size-of-format-9.md#faults).
- **Showed:** When 130 of 400 servers returned with empty disks, some loops through the others took up to 19 s, for over 30 s. When all restarted so, 11 requests timed out. Just after the fleet had started, most fetches with `--deepen` did too.
- **Cause:** Not traced. Long requests awaited a stored file or the log, and a cold fleet's servers fetched 2.4 GB a second from each other. Each builds a copy, and reads ahead every folded pack, however little it is asked for.
- **Tried:** [Pacing a zone's return](../fixed/zone-returns-at-once.md), and giving a newcomer no role for half a minute. Both held in the simulated fleet, and not here.
- **Test:** None. The simulated fleet's tree is too small to show it.
