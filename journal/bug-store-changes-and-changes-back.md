# An address that leads now to one store and now to another is not always noticed

2027-01-05. **Open.** Class: lost data.

- **Showed:** One request went to an empty store, and the check of `cluster/id` that followed it to the right one. An object that exists was
  said not to. In the same way a pack, or the first index of a repository, can be written to the wrong store.
- **Cause:** The check is another request.
- **Fix:** None is possible. An answer of S3's does not say which store gave it, and no request can depend on a second key. More checks
  only shorten the odds, since a balancer may send any one request elsewhere. The first check that reaches the wrong store stops the
  server's work and is logged, until one reaches the right one.
- **Test:** `TestStoreThatChangesAndChangesBackIsNoticed` in `bucket` is expected to fail.
