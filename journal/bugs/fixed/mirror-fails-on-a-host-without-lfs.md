# A mirror copied nothing to or from many hosts that have no LFS server

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients.
- **Showed:** With one pointer in the history, each pass failed in both directions: with `git daemon`, a host that answers the batch with 405 or 501, and SSH that answers in zsh's or Gitolite's words.
- **Cause:** Only a 404 and two shells' words were known to mean that there is no such server.
- **Fix:** Those answers mean it too. From a source, [405 and 501 do so only for objects that are kept elsewhere](finish-takes-a-405-for-missing-lfs.md). Any other failure still stops the pass, since an outage must not pass for an absence at a cut-over.
- **Test:** `TestPushCopiesTheRefsToEachKindOfHostWithoutLFS` in `internal/admin`. `git daemon` was tried only on the real programs, at a port of its own.
  `TestMirrorNamesAnLFSObjectUntilItHasCome` had staged an outage with 501, which says that a server lacks the method. It now uses 500, and asserts the same.
- **Cost:** A `git://` host that refuses connections for HTTPS counts as having no LFS server, even if that is only down. Its objects are then named, with status 3, and a later pass or `--finish` copies them.
