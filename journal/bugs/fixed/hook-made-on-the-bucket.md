# A webhook that was added with `--bucket` never got an event

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** `kedge hook add --bucket` and `repo fork --hook --bucket` printed a secret, and nothing was ever posted.
- **Cause:** The command's private server sealed the secret with a random key that ended with the process.
- **Fix:** That server has no data key, and the one function that seals refuses without it. `landing add --bucket` is refused too: the landing would wait on behalf of a token that no server can check, and nobody can revoke.
- **Test:** `TestEachCommandHasTheSameEffectOnTheBucket` in `cmd/kedge`, which fails for a command that it has no case for.
- **Cost:** Those commands need a server. A hook that was made this way must be deleted and added again.
