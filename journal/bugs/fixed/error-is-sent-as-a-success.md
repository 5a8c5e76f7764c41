# An error was sent with the status of a success

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `error-is-sent-as-a-success.sh`.
- **Showed:** With a token whose `exp` was in milliseconds, `POST tokens` answered 201, with an error for its body.
- **Cause:** The status was sent before the value was encoded, and JSON has no year over 9999. Such a token also never expired.
- **Fix:** The status goes with the first bytes. A token that expires after the year 9999 is refused, with the unit to use.
- **Test:** `TestValueThatCannotBeWrittenSendsNoSuccess` and `TestExpiryInMillisecondsIsRefused`.
- **Cost:** A minter that gave milliseconds must be corrected. The changelog says so.
