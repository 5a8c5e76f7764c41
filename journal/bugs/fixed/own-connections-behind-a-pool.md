# `--own-connections` behind a proxy that pools them lets a late push apply

2027-01-09. **Outside the model.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A deletion that was given up arrives on a connection on which another client has listed since, and removes a newer branch.
- **Cause:** The flag says that this cannot happen. [A proxy that sets no header cannot be seen](../../decisions/push-position.md).
- **Fix:** A listing now serves only a POST with its token: `TestPushTakesNoPositionFromAnotherTokensListing`.
  Each of Git's commands opens its own connection, so a second listing by Git on one shows a pool. The server then warns, and redirects every push from that address until it restarts: `TestPoolingProxyIsNoticedDespiteOwnConnections`.
- **Left:** A server that has yet to see a connection of that proxy used twice, as just after its start. If the two pushes share a token, the late POST is the same bytes on the same connection as a new one. Only removing the flag would end that.
- **Tried:** The flag was made to do nothing, and the late push was then refused. But each push took four requests in place of three, and five tests of the flag's behaviour failed.
  It was not kept: the flag promises no redirect, and is the way round [two](../open/stale-netrc-hides-a-token.md) [bugs](../open/redirect-hides-the-path.md) of that. It is off by default in `kedge serve`.
- **Verdict:** An assumption of the guarantees, and no bug. The flag is the operator's statement that no proxy shares connections. A pool is noticed once it has used a connection twice. A late push before then is in the log, and `kedge repo restore` undoes it.
- **Test:** `TestPoolingProxyIsNoticedDespiteOwnConnections` and `TestLatePushThroughAnUnnoticedPoolCanBeUndone` in `e2e`.
