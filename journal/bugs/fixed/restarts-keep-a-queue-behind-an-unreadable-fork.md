# While servers kept restarting, a queue stayed behind a change whose fork could not be read

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, as [a lead](../../reviews/fixes-at-the-limits-checked.md#leads).
- **Showed:** A candidate had passed, and one of its changes was from a fork that could not be read. With one of three servers killed every 5 to 12 s, 7 of 78 changes had landed after 74 s.
- **Cause:** Such a candidate is given up once its change has failed for 20 s. Only a server's memory counted them, so each new server began again.
- **Fix:** The time counts from the report by which the candidate could have landed, which is in the log. The server must still see the change fail itself. In the same run, 67 of 79 had then landed.
- **Cost:** After an outage of over 20 s, one failed read of a fork is enough to give up a candidate, and so to repeat its run of CI. No change is dropped.
- **Left:** If the fork's reads hang, a server must live for the 6 s that it waits for them.
- **Test:** `TestOthersPassAFailingMemberThoughNoServerLivesLong` in `land`.
