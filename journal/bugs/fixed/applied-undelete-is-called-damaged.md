# A change that had applied was called refused

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `applied-undelete-is-called-damaged.sh`.
- **Showed:** The log accepted the undelete of a fork, and the guard that follows failed on a damaged pack. The answer was 500 `damaged`, which says that nothing changed. Other causes gave 404 and 410.
- **Cause:** An unknown outcome wrapped its cause, so it was of two classes, and the API tested it last.
- **Fix:** `replica.Unknown` is the only way to make one, and it is of no other class. The API tests it first. Those who choose their next step by the cause, as a job that gives up in an outage does, ask `replica.CauseOf`.
- **Test:** `TestChangeThatMayHaveAppliedIsNeverCalledRefused` and `TestUnknownOutcomeIsNeverWrappedByHand`. `TestUnknownOutcomeIsNeverARefusalToo` now asks for the cause by that function.
- **Cost:** None.
