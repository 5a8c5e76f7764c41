# A landing that was posted again was called rejected, though it had landed

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/format-5-and-requests.md).
- **Showed:** With `--own-connections`, a push to `refs/for/main` landed. Its copy on a new connection, which Git sends by itself when the first breaks, got `ng`.
- **Cause:** The copy has lost its position, and the branch has had its source, so it was refused as ambiguous. Only the refusal of a plain push was checked for an applied copy.
- **Fix:** If the caller made that landing, and the branch has not been rewritten since, the outcome is called unknown. The answer still gives `-o kedge-since`, for a deliberate repeat.
- **Test:** `TestLandingThatIsPostedAgainIsNotCalledRejected` in `lab/e2e`.
