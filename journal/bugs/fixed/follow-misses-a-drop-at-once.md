# `--follow` waited for ever for a landing that was dropped as it began

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent check.
- **Showed:** One event began a wait and dropped it. `kedge landing add --follow` and all three clients went on waiting.
- **Cause:** They read only the events after the wait's position.
- **Fix:** They read that event too.
- **Cost:** None.
- **Test:** `TestOutcomeSeesAnEndInTheEventThatBeganTheWait` in `client`.
