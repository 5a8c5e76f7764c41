# A writer could take the default branch from a protected main

2027-01-05. **Fixed.** Class: security.

- **Found by:** Known from an earlier round.
- **Showed:** If only tokens with ref prefixes had pushed, clients were given `main`, and the first other writer made its own
  branch the default.
- **Cause:** Such a token's push of `main` chose nothing.
- **Fix:** Any push of `main` makes it the default, and a writer who may not write `main` cannot choose another.
- **Test:** `TestMainThatANarrowTokenMadeIsTheDefault` in `internal/log/wal`.
