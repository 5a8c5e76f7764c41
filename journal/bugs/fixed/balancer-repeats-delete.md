# With the guide's settings, nginx repeated a deletion, and took the name's next repository

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** A server died after it had deleted a repository. nginx sent the `DELETE` to another. And HAProxy, by default, hides a client's close from the server.
- **Cause:** `proxy_next_upstream error` repeats the methods that HTTP calls idempotent.
- **Fix:** The guide has `proxy_next_upstream off` for those that change something, and settings for HAProxy with `option abortonclose`. Our own deletions name a position, so they are safe behind any proxy.
- **Test:** `TestTheGuidesBalancers` in `lab/e2e`, which runs both programs with the guide's own text.
- **Cost:** nginx answers 502 for a PUT or a DELETE that meets a dead server, until it has marked that server down.
