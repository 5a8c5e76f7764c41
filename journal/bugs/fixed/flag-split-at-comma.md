# A name in a flag was split at its commas

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients.
- **Showed:** `kedge token --check "build (linux, 3.12)"` minted a token for two other checks, so CI could not report. `--ref-prefix`, `--only` and `--except` split too.
- **Cause:** The parser's default for a list.
- **Fix:** No list is split unless its tag asks for it. Only `--repo` and `--admit` do, whose values cannot have commas. `--except a,b` is refused unless the comma is escaped: taken as one name, it would publish the two branches that an earlier script meant to hold back.
- **Test:** `TestCommaIsPartOfAName` in `cmd/kedge`, made from the list of flags.
- **Cost:** Scripts that gave those four flags lists must repeat them.
