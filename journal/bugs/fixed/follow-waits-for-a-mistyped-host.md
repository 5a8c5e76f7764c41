# A new copy or mirror waited for a mistyped host for ever

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `follow-waits-for-a-mistyped-host.sh`.
- **Showed:** With `--follow` and a wrong address, `kedge bucket copy` and `kedge mirror` said "Trying again" without end. A supervisor took them for running.
- **Cause:** Every failure at the start counted as an outage.
- **Fix:** The command exits if for a minute no connection to the source could be made, none ever has, and the destination says that it has nothing yet.
- **Left:** A wrong destination, and the other host of a `--push` or of a mirror of many, are still waited for. Nothing there shows that the work is new.
- **Cost:** A first run that begins over a minute before its source must be started again.
- **Test:** `TestOnlyNewWorkGivesUpASourceThatWasNeverReached`.
