# A server that could not read its token keys dropped waiting landings

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, from the code.
- **Showed:** After an hour in which `--token-keys` could not be read, each waiting landing whose turn came was dropped, as if its key had been removed.
- **Cause:** Such a server trusts no key, and that looked like an empty set.
- **Fix:** It knows that it cannot tell. The landing waits for another server, or for the keys.
- **Test:** `TestKeySetThatParsesReplacesTheOldOne` in `cmd/kedge`.
