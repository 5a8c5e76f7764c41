# `TestDoor` raced the deletion that it held

2027-01-06. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests, on a starved machine.
- **Showed:** While a `DELETE` of a repository was held, the test's own deletion got "repository not found".
- **Cause:** A request whose verdict takes 200 ms reads the index meanwhile. The test held that read, which the entry does not wait for, and so the request's deletion came first. That is a right order, since the event had not happened yet.
  With each swap answered 250 ms late it failed in just that way. With a swap that lands during the event, the test's commit of a secret got 404 too. No other route that writes failed under either delay, or with the swap itself late.
- **Fix:** Those two steps go on if the request is that deletion, its entry has left, and the repository is absent. Every check afterwards is the same, so it still may not delete the next repository of the name.
- **Test:** `TestDoor` now also holds the answer to the swap that commits the deletion. Without the fix that fails with the same message.
