# After an upgrade, a server that was given `--full-copies` did not start

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** an independent check that ran on the earlier build could start no server: "unknown flag --full-copies".
- **Cause:** the block cache made the flag needless, and it was removed.
- **Fix:** `serve` and `dev` take it, and it does nothing. It was the only flag that had gone.
- **Test:** `TestAServerStartsWithAFlagThatIsRetired` in `lab/e2e`.

On 2027-01-08 the flag was removed again, with all else that only served older programs. The same check could again start no server, so it is back.
