# Four odd pushes that Git's server takes are refused

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** The journal admitted it.
- **Showed:** They are a pack of version 3, bytes after a pack, a commit whose empty tree is not sent, and a space after an id. No client is known to send them. `kedge clone --sparse` also refuses a folder with a star.
- **Cause:** The parsers are stricter than Git's.
- **Fix:** Each is taken, as by Git's server.
  - If a pack's last bytes are not its checksum, that is looked for where its last object ends. Any other pack is hashed only once, as before.
  - The empty tree is stored with the push that names it, so the repository stays whole.
  - Spaces after an id in a fetch's request are ignored.
- **Not changed:** `git sparse-checkout set` refuses a folder with a star too, as a mistaken pattern.
- **Cost:** A corrupt pack is now scanned before it is refused, within the limits of any other.
- **Test:** `TestOddPacksAreTakenAsByStockGit` and `TestSpaceAfterAWantedIDIsIgnoredAsByStockGit` in `lab/e2e` send each to Git's server too. `TestRefusals` in `ingest` had asked for two of the refusals. It now has junk after a wrong trailer, and a missing tree that is not empty.
