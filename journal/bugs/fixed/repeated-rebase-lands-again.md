# A rebase that was pushed again landed again

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** If its second commit amended its first, the repeat brought back a removed line under `merge=union`, or was called a conflict.
- **Cause:** Each commit was merged alone, and the first then looked new.
- **Fix:** The source is first merged as a whole. If that changes nothing, nothing lands.
- **Cost:** One more merge for each rebase of several commits.
- **Test:** `TestLandings/amended`.
