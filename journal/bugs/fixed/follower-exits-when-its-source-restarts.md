# A following mirror exited if its source restarted in the first pass

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `follower-exits-when-its-source-restarts.sh`.
- **Showed:** `kedge mirror --follow` exited with 1, though it is said to wait out an outage even at its start.
- **Cause:** Git's words for a connection that the other side closes did not count as an outage.
- **Fix:** They do.
- **Test:** `TestHostThatBreaksOffCountsAsDown`.
- **Cost:** A source that always breaks off is tried for ever, as it already was after the first pass. Each try says why.
