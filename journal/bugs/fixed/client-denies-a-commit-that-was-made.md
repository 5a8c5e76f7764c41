# The clients denied a keyed change that had been made

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `client-denies-a-commit-that-was-made.sh`.
- **Showed:** A proxy sent a keyed change twice, and passed on the second answer. The token had ended between the copies, or the owner had been suspended. All three clients reported a plain 401 or 403. Format 8's had not.
- **Cause:** No key stores those two refusals, and the clients believed them unless an attempt of their own had gone unanswered.
- **Fix:** A refusal for a suspension says `suspended`. If that or a 401 comes at the read of the position, nothing is sent. If it comes later, the outcome is unknown. Any other 403 is by the token's scope, which holds for every copy, or is stored under the key.
- **Not chosen:** To read the position again after any 403. A resume, or a server that has yet to hear, would make that read pass.
- **Left:** A change with no key still reports the refusal of its own copy, [as decided](../../decisions/name-what-was-seen.md).
- **Test:** `TestNoChangeThatWasMadeIsCalledRefused`, and three cases of `clients/cases.json`. One of those had asserted the wrong answer.
- **Cost:** A keyed change with no token, to a public repository, is called unknown too, with the 401 as its refusal.
