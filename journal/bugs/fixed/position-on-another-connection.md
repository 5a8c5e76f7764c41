# With --own-connections, right pushes by JGit and go-git were refused

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/format-5-and-requests.md).
- **Showed:** JGit could not push a ref from a value that it had left within the window, as in making a deleted branch again: "this could be a late copy".
  Eight pushers in one process of go-git met the same refusal now and then.
- **Cause:** [The position stayed on the listing's connection](../../decisions/push-position.md). JGit posts on a new one, and go-git on any of its pool.
- **Fix:** Those two are treated as they are without the flag. They are redirected if the request shows its URL, and otherwise bound when the POST arrives.
- **Test:** `TestClientThatChangesConnectionsKeepsItsPosition` in `lab/e2e`.
