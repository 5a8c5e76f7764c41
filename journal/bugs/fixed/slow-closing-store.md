# On a slow store that closes each connection, a server never got past its checks

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [connections that end together](connections-closed-together-end-the-check.md), which caused it.
- **Showed:** A gateway closed each connection after one answer, and took 0.55 s or more for that. Every request got 503 for as long as it lasted.
- **Cause:** Each attempt had to see eight connections used up, and was given up before it had.
- **Fix:** The count is the transport's again, so it outlasts an attempt. Connections that were open together still count once.
- **Test:** `TestSlowStoreThatClosesEveryConnectionIsUsed` in `bucket`.
