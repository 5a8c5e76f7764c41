# An overload of many repositories is not refused

2027-01-10. **Open.** Class: broken promise.

- **Found by:** `kedge-lab many`, at two to five times its peak.
- **Showed:** 8,018 outcomes were unknown. The window that [credits](../../decisions/credits.md) replaced had left none, so this is a regression.
- **Cause:** No committer has a backlog, and no credit counts the pushes that wait for a store which they fill together.
- **Tried:** 944fecf6 bounded those, and three smaller runs then left 0, 0 and 8 unknown. But `TestBurstIsNotTurnedAway` failed in 7 runs of 10 with it, and in none of 24 without. So it was reverted.
- **Test:** None stands. 944fecf6 has one, of a store that serves a third of what is offered.
