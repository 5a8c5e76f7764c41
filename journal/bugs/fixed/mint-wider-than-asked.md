# `kedge token` printed a token for every repository when it was asked for a narrow one

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** With an empty `--repo`, and with `--token NARROW` while the secret was in the environment.
- **Cause:** An empty list was taken for none, and only `--server` chose narrowing.
- **Fix:** An empty `--repo`, `--ref-prefix` or `--view`, or an empty variable for one, is an error. `--token` always narrows. Giving a
  secret or a key on the command line as well is an error.
- **Test:** `TestTokenIsNoWiderThanWasAsked` in `internal/admin`.
