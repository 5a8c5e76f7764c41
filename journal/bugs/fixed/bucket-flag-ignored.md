# A flag that repeated its variable was ignored, and the command went to another cluster

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** With `KEDGE_SERVER` set for one cluster and `KEDGE_BUCKET` for another, `kedge repo delete --bucket "$KEDGE_BUCKET"` deleted
  through the server.
- **Cause:** A flag counted as given only if its value differed from its variable's.
- **Fix:** The parser says which flags were given. An empty `--server`, `--bucket` or `--cluster` is an error, and so are two of them, and
  `--token` where the environment names only a bucket.
- **Test:** `TestFlagWinsOverTheEnvironmentEvenIfItRepeatsIt` in `internal/admin`.
