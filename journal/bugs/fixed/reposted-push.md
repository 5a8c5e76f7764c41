# One `git push` applied twice, or to a later repository than its LFS objects

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** Git's POST lay unread in a paused server, and Git silently posted again elsewhere. The first later deleted a branch that had been made again. And if the repository
  was deleted between a push's LFS upload and its POST, Git exited 0 with pointers that led nowhere.
- **Cause:** Nothing in the POST said when Git had listed the refs.
- **Fix:** The listing is redirected to `…/~POSITION`, where Git then posts. The push is refused if the repository has been deleted since, or a ref has left its old value.
  Git 2.39 and 2.55 keep their credentials, whether from the URL, a helper, a prompt or a header. With a helper or a prompt they forgot the redirect, which was [fixed later](helper-push-has-no-position.md). JGit, libgit2 and Dulwich failed on a relative URL, so they and go-git get a whole one,
  where the request shows what that is. An unknown client is not redirected, and is bound when its POST arrives.
- **Later:** Git with a credential helper, behind a proxy that asks for the password itself, was [fixed on 2027-01-08](helper-push-has-no-position.md).
- **Test:** `TestPushThatGitPostedTwiceAppliesOnce`, `TestPushIsForTheRepositoryThatGitListed`, `TestRedirectOfAPush`, `TestWhoIsRedirected` and `TestOtherClients` in `lab/e2e`.
- **Cost:** A change of protocol. Each push by those takes one more round trip and read of the index, and counts once more against a limit on requests. Unless it is quiet, Git
  prints `warning: redirecting to`. With `http.followRedirects=false` it needs a URL that ends in `/~`.
