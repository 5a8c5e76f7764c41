# An upgraded server with no clients shut the earlier ones out of repositories

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** An independent check upgraded from 37349c4 as [operations.md](../../../docs/operations.md#upgrades) says. Two earlier servers had all the clients, and two newer ones had none.
  Commits to four of six forks got 504. An earlier server that started then answered 503 for 13 of 18 repositories with keys, landings or a parent. Nothing was lost.
- **Cause:** A server with no clients is still the primary of some repositories, and writes their checkpoints. It put [the new dates](stores-clock-is-believed.md) in them, even when every entry was an earlier build's.
- **Fix:** A checkpoint has a new field only if an entry had one. An answer with no date is stored as before, and a fork's entry says whether its time is kept.
  The same run then had no failure, before or after the clients were moved, and 880 repeated keys got their first answers.
- **Test:** `TestLoadedClusterRollsToAHigherFormatLevel` in `lab/e2e`. A format level has replaced this fix.
- **Cost:** An earlier build refuses a newer one's fork at once, and not from its first checkpoint on.
