# The `gc` of a deleted parent of 32,768 forks seemed to hang

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** It had not ended after five minutes, and said nothing.
- **Cause:** It asks each fork what it still uses, eight at a time, and then checks each released hold in turn. That is under 40 requests
  for a fork, so it ends, but at that size in an hour or two (by extrapolation from 40 forks).
- **Fix:** It tells its progress and stops at once when its client goes. What it has released stays released. It is no faster. A fork beyond
  the limit of 65,536 held keys is refused as one too many, as before.
- **Test:** `TestCollectingADeletedParentCostsLittleForEachFork` and `TestForksCannotKeepARepositoryFromBeingUndeleted` in
  `internal/repo/maintain`.
