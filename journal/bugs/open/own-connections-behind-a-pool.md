# `--own-connections` behind a proxy that pools them lets a late push apply

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A deletion that was given up arrives on a connection on which another client has listed since, and removes a newer branch.
- **Cause:** The flag says that this cannot happen. [A proxy that sets no header cannot be seen](../../decisions/push-position.md).
- **Fix:** A listing now serves only a POST with its token: `TestPushTakesNoPositionFromAnotherTokensListing`. If the two share one, the late POST is the same bytes on the same connection as a new one. Only removing the flag would end that.
- **Test:** `TestLatePushThroughAPoolingProxyIsRefusedDespiteOwnConnections` is expected to fail.
