# `git push --mirror` landed a stored ref named `refs/for/main`

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** After an import that kept such a ref, a mirror's push from the unchanged source exited 0, and `main` had the abandoned commit.
- **Cause:** One name was both a ref and a command. The ref was hidden from a push's listing, so that landings would work, and so Git sent it again.
- **Fix:** A name is one or the other. A stored ref is listed, and while it exists a push to it is refused unless it has `-o no-landing`. The landing itself looks the ref up, since a view hides it.
  Such a ref now stops landings by Git, so a token that is limited to some refs cannot store one.
- **Not chosen:** To keep it hidden, and refuse only a landing of its present value, still lands it once the source moves it. To update it silently would tell someone who meant to land that all was well.
- **What no server can tell:** A mirror's push whose only change is a new `refs/for/main` is, to the byte, a landing.
- **Test:** `TestLandings/stored_ref` in `lab/e2e`.
