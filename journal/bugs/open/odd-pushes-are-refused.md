# Four odd pushes that Git's server takes are refused

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The journal admitted it.
- **Showed:** They are a pack of version 3, bytes after a pack, a commit whose empty tree is not sent, and a space after an id. No client is known to send them. `kedge clone --sparse` also refuses a folder with a star.
- **Cause:** The parsers are stricter than Git's.
- **Left:** Nothing was tried. Each is refused with nothing changed.
- **Test:** `TestBytesAfterAPackAreIgnoredAsByStockGit` in `lab/e2e` is expected to fail. The others have none.
