# A store that held only writes could fail `/readyz`

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [The test of every route](every-route-in-every-outage.md). No release had it.
- **Showed:** While an undelete's writes were held and reads were served, the server said that storage was unreachable.
- **Cause:** Repeats and pings share [one budget](../../decisions/spare-requests.md). A held write asks for its turn every 50 ms, so several took every turn, and no ping went out to show that the store answers.
- **Fix:** After a repeat, a ping that was put off has the next turn. The budget is the same.
- **Cost:** In total silence, every other spare request is a ping. Its answer frees all the repeats.
- **Test:** `TestRepeatsOfHeldWritesLeavePingsTheirTurn` in `bucket/s3`, and `TestEveryRouteEndsInTimeAndTrulyInEveryOutage` in `server`.
