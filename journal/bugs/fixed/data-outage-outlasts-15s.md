# In an outage of the data alone, a clone took 36 s to fail

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `data-outage-outlasts-15s.sh`. The final check of format 9 had seen 19 s once.
- **Showed:** The keys under `data/` hung while the indexes answered. A cold clone was refused after 36 s, and a push after 18.
- **Cause:** The store counts as down only if all of it is silent. So each step that can do without its file, as the rollup and the known hash can, had 9 s anew.
- **Fix:** A request has one budget of 12 s, which its failed waits spend. Waits that overlap are paid for once. What is left bounds each later wait, down to a second. A replica's build has its own, since many requests share it. A job has none, or one repository's fault would fail a sweep's others.
- **Not chosen:** A deadline for the whole request, which would end a long clone. Charging any wait that ends when some call gives up, which would charge a long poll for a fault elsewhere.
- **Test:** `TestFailedWaitsOfARequestShareOneBudget` and `TestRequestsEndInAnOutageOfTheDataAlone`.
- **Cost:** For 15 s after a request has lost over 3 s to a failed wait, a slow wait that would have succeeded can end it with 503.
