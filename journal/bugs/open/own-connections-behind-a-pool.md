# `--own-connections` behind a proxy that pools them lets a late push apply

2027-01-09. **Open.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A deletion that was given up arrives on a connection on which another client has listed since, and removes a newer branch.
- **Cause:** The flag says that this cannot happen. [A proxy that sets no header cannot be seen](../../decisions/push-position.md).
- **Left:** Bind a connection's listing to its token, which helps unless the two share one. Not tried yet.
- **Test:** `TestLatePushThroughAPoolingProxyIsRefusedDespiteOwnConnections` is expected to fail.
