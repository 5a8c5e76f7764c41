# Git with another User-Agent had no position, and its late push applied

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of pushes.
- **Showed:** With `http.userAgent` set, a deletion that Git had given up removed a branch that was pushed and acknowledged later, with and without `--own-connections`.
- **Cause:** Only User-Agents on a list were given a position, and only their POSTs were doubted if they had none.
- **Fix:** The list now only decides how a client gets its position. Every POST that has none is refused where it is ambiguous, unless its URL ends in `/~`.
  Git is also known by the headers that it and libcurl add. An own connection remembers the listing of any client: for an unknown one, which may pool its connections, that only limits how far back the doubt reaches.
  The refusal also names a URL, for clients that have no push options.
- **Cost:** [A client that can be given no position has honest pushes refused](../open/client-without-a-position-is-doubted.md). [That was once fixed as a bug](position-on-another-connection.md), but the alternative is the loss above.
  To spare more of them, libgit2 and go-git are now redirected to a path when the scheme is unknown, and `localhost` counts as the server's own name.
  An independent check judged the changed test of JGit weaker, since it no longer holds that such a push applies at once. The expected failure of the open bug now holds that.
- **Test:** `TestLatePushIsRefusedWhateverItsUserAgent`, `TestUnknownClientIsDoubtedSinceItsConnectionsListing`. `TestClientThatChangesConnectionsKeepsItsPosition` asserted that such a POST applies, and now follows the refusal's advice.
