# A rebase that was pushed again landed again

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors.
- **Showed:** If its second commit amended its first, the repeat brought back a removed line under `merge=union`, or was called a conflict.
- **Cause:** Each commit was merged alone, and the first then looked new.
- **Fix:** Nothing lands if the retained events show that this very source has landed, and merging it as a whole changes nothing.
- **A wrong first fix** had only the second condition. An independent check of the first fix landed a commit, and then one that removed its secret: together they added nothing, so the removal was dropped.
- **Cost:** One more merge for each rebase of several commits.
- **Test:** `TestLandings/amended` and `TestLandings/undone`.
