# A Kedge token in `.netrc` ended a mirror's look for hidden refs

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the clients and connectors, on 9bc05f7a.
- **Showed:** `--finish` deleted a branch that the old host only hid, and exited with 0.
- **Cause:** Any Kedge token among the configured credentials made the source count as a Kedge, even one for another host.
- **Fix:** Only a token that Git has sent to the source counts, for that and for its view.
- **Test:** `TestMirrorKeepsARefThatItsHostHasBegunToHide` in `internal/admin`. [A later rule](../../decisions/mirror-destroys-nothing.md) replaced this fix and its test.
