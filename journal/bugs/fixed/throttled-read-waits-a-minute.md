# A clone waited a minute for a store that throttled every read

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [The test of every route](every-route-in-every-outage.md).
- **Showed:** With every read under `data/` refused with `SlowDown`, `verify` failed after 64 s, where an outage allows 15. On real processes a clone failed after 61 s.
- **Cause:** A server sends a throttled prefix one bulk read a second, to leave the log its share. Nine refusals cannot tell a store that answers nothing from one that answers one read in ten, so it waited for 96, and for a minute.
- **Fix:** A prefix that was answering most reads, and then refuses eight in a row, is asked eight times a second. One answer ends that. After 96 refusals and 9 s with none, its reads give up, and it is asked once a second again.
  A read that it then refuses gives up after 2 s, so that two in a row end in time. The count covers the keys that are paced apart. That clone now fails after 10.5 s. With 85% of reads refused, six clones of six were whole, before and after.
- **Tried:** To ask quickly only until 96 refusals had come. A cold server's first hundred reads are all refused in one moment, so that left nine more attempts. At nine refusals in ten, they failed together.
  And the answer to a read that was under way as the refusals began first started the count anew, which added up to 3 s. It is now ignored.
- **Cost:** Up to 72 more refused reads from each server as such an outage begins, and as many for each of four keys that are paced apart. A prefix that answers one read in twenty can be taken for one that is out.
- **Limits:** A prefix that was already refusing most reads is overloaded, and its reads still wait for a minute. So do those of one key, while others are answered. Giving up sooner [failed the clones of a cold fleet](blocks-starve-the-log.md).
- **Test:** `TestThrottledBulkReadEndsInTime` in `server`, where `TestEveryRouteEndsInTimeAndTrulyInEveryOutage` has lost its exemption. `TestBulkReadsOfAPrefixThatFallsSilentEndAsInAnyOutage` and `TestBulkReadsOutlastAStoreThatRefusesNineInTen` in `blocks`.
  `TestThrottledReadWaitsLongButNotForEver` required a read to outlast 50 s in which a sound prefix turned to refusing everything, against the promise. That case now begins with a prefix that refuses nine reads in ten.
