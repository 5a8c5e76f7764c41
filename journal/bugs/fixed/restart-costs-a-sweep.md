# One restart cost a whole sweep

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of forks and collection.
- **Showed:** The next period's sweep visited only the names after the cursor. A server that was down when a period began skipped it.
- **Cause:** Only a process knew that a sweep was due.
- **Fix:** The bucket records the period, and whether its sweep has ended. The rest of an earlier sweep comes before a whole one.
- **Test:** `TestPeriodicSweepThatIsInterruptedOrMissedIsMadeUpFor` in `maintain`.
- **Cost:** A few requests in each period, and at each start.
