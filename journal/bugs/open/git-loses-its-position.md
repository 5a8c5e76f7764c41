# Git loses its position when its connection ends

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With `--own-connections`, a push that made a deleted branch or repository again was refused as a late copy, if the server was restarted after its listing, or a `pre-push` hook took 125 s.
- **Cause:** The position is kept on the connection. Git then posts on a new one, with the same bytes as a push that it has given up.
- **Left:** Three ways were thought through, and none was built.
  - Redirect every push. That is exact. But every push would wait for [one more read](../../decisions/redirect-at-once.md) and print Git's warning, and `credential.useHttpPath` would have no remedy.
  - Take an open socket to mean that the client still waits. A delayed close can arrive after the body, so a late push could apply.
  - Store a server's unused listings as it drains. A crash stores none, and with a shared token another client's would be taken.
- **Test:** None yet.
