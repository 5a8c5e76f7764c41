# An overloaded server answered the API in plain text, and the commands blamed `--server`

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** In an independent check, `kedge repo undelete` printed "not the API's answer: 503 Service Unavailable (check --server…)". The server had only been too busy.
- **Cause:** Flow control turns a request away before it is routed, and did so in one form for all.
- **Fix:** Under `/api/v1/` that answer is the API's error `unavailable`. A request with too many headers is still refused in plain text, as HTTP's own errors are.
  That made `import --replace` say "no ref was changed" if a proxy had repeated a restore that was made, and the repeat met a busy server. After any 503 it now says that it cannot tell.
- **Test:** `TestCallOfTheAPIIsTurnedAwayInJSON` in `internal/server/flow`; `TestReplaceThroughAProxyThatMisbehaves` in `internal/admin`.
