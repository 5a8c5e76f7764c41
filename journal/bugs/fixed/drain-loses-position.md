# A draining server refused right pushes as late copies

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent run of the fault check with `--own-connections`, seed 52022, before the flag was released.
- **Cause:** A drain closes each connection after one answer. So the POST came on a new one, had lost its position, and was refused if it was ambiguous. Nothing was lost.
- **Fix:** A listing whose connection is closing is redirected, as without the flag. To keep the connection instead would let a client hold up the drain.
- **Test:** `TestPushKeepsItsPositionOnADrainingServer` in `lab/e2e`.
