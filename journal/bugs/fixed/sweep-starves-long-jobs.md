# During a sweep, a second long job of upkeep got no processor

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a slow sweep](../open/slow-sweep.md).
- **Showed:** While a sweep kept upkeep's share of the processors full, the oldest long job got a quarter of it, and the others nothing. So a short `gc` or merge could stand still, and hold its place, for the hours that the older job or the sweep took.
- **Cause:** The job that has used least goes first, and a sweep always has new ones. Only the oldest was exempt.
- **Fix:** In that account, the oldest's quarter goes to whichever job has waited longest for a turn. The sweep has as much as before.
- **Test:** `TestNoLongJobOfUpkeepStarvesDuringASweep` in `flow`.
- **Cost:** During such a sweep the oldest job shares its quarter.
