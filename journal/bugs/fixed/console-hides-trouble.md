# The console hid a stopped server, its own silence and refused pushes

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** Opened after one of three servers had stopped, the cluster page said "2 of 2 servers answering". It stayed "live" while its own server gave no answer. It plotted refused pushes with the others.
- **Cause:** The survey knew only reachable peers. The page's requests had no deadline. Git's refusals come with status 200, so no metric told them apart.
- **Fix:** [Servers remember who has gone, and pages poll with a deadline](../../decisions/console-tells.md). `kedge_push_seconds` has each outcome. The page also shows what `/readyz` would say, lost files, panics, failed upkeep, errors and overload.
- **Test:** `TestBrowserWatchesTheCluster`, `TestBrowserSaysWhenAPageIsOutOfDate`, `TestBrowserPlotsRefusedPushesApart`, `TestWhatAnyServerMissesIsReported`.
