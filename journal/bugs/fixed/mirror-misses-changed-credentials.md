# A mirror missed other credentials that came from askpass, or from one of two headers

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the connectors.
- **Showed:** With a narrower token, a pass deleted two branches, and `--finish` exited with 0. With any `--only`, `--finish` also overlooked the token's view.
- **Cause:** The mirror looked for credentials in Git's places, from a list of its own.
- **Fix:** It also reads the headers that Git really sent for the listing, from Git's trace, in a file with no name. Each pattern of `--only` must lie within the view.
- **A wrong first fix,** 372ff465, went by the last request's headers alone. An independent check showed that it missed another user under Digest authentication or behind a redirect, took a renewed cookie for one, and refused a short pattern.
- **Test:** `TestMirrorNoticesAViewWhereverGitTakesItsTokenFrom` in `internal/admin`. [A later rule](../../decisions/mirror-destroys-nothing.md) replaced this fix and its test.
- **Cost:** A second listing whenever the credentials are new to a process, to tell which parts change each time. `GIT_CURL_VERBOSE` is no longer passed on, since it would print that trace.
