# Git loses its position when its connection ends

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With `--own-connections`, a push that made a deleted branch or repository again was refused as a late copy, if the server was restarted after its listing, or a `pre-push` hook took 125 s.
- **Cause:** The position is kept on the connection. Git then posts on a new one, with the same bytes as a push that it has given up.
- **Left:** The push is refused with nothing changed, and repeating it works. Each way to pass it either gives up `--own-connections` or lets a late push apply, so none was built.
  Git's POST repeats only its URL, its token and three bits of capabilities. And its client does nothing, between that POST and the verdict, that would show that it still waits.
  - Redirect every push. That is exact. But every push would wait for [one more read](../../decisions/redirect-at-once.md) and print Git's warning, and `credential.useHttpPath` would have no remedy.
  - Take an open socket to mean that the client still waits. A delayed close can arrive after the body, so a late push could apply.
  - Store a server's unused listings as it drains. A crash stores none, and with a shared token another client's would be taken.
  - Bind the POST to the oldest unused listing of its token, on any server. That is exact only if every server answers, and none has crashed within the retention window. A push that is up to date leaves a listing unused for good, so a shared token would hardly ever pass.
  - Redirect only a listing that is at risk. Before the token is known, that would tell strangers of deletions. After it, Git keeps the redirect only if the token was in its URL, a header or `.netrc`, so a helper's push would gain nothing.
    For the others it would be safe. But a listing names no ref, so it is at risk whenever any branch was deleted within the window. Nearly every push would then take another read and print Git's warning, to spare a rare refusal that changes nothing.
  - Keep the connection open for longer. By default curl reuses none that has been idle for 118 s.
  - Answer the POST with 307, as libraries are. Git follows no redirect of a POST. After a 401 it erases the stored token.
  - Bind the POST to its connection's TLS handshake, or to the probe before a long body. Both are exact, but the first needs a warm replica and TLS on the server, and the second a push of over 1 MiB.
- **Test:** `TestGitMakesADeletedBranchAgainAcrossARestart` is expected to fail. It also shows that nothing changes, and that the refusal's advice works across another restart.
