# A limit that was set with `--bucket` did not bind

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** An owner had 12,000 repositories. After `kedge limits owner:acme repositories=12000 --bucket`, 200 of 200 further creations succeeded.
- **Cause:** The command waited 2 s for the count, and ended. The count had already stored that no other should begin for an hour. A server that stopped in mid-count did the same.
- **Fix:** The command waits for the count, and fails if that does. The table marks the owner as uncounted until a count ends, and any server in use takes that up. The hour is now a lease of 15 s, which the counter renews. Two counts that overlapped added their results together; the later now replaces the earlier.
- **Test:** `TestLimitBindsThoughItsCountIsAbandoned` and `TestOverlappingCountsDoNotAddUp` in `repo/limit`.
- **Cost:** One more swap for each change of an owner's limits, and one each 5 s during a count.
