# `-o dry_run` really landed

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** That, and `-o dry-run=false` exited 0 with nothing landed. `-o dry-run` on an ordinary push moved the branch.
- **Cause:** An option that was not spelled exactly was taken for the user's own, and a switch's value was not read.
- **Fix:** Names are compared without case, `-` or `_`. A bad or second value, a name that is one letter off, and a bare strategy are refused. So is a landing's guard on a push that is no landing.
- **Not chosen:** To refuse every unknown option would break those who pass their own to webhooks.
- **Test:** `TestLandings/options` in `lab/e2e`.
