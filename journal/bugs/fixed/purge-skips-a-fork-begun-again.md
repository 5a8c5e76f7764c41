# A purge left the secret in the files of a fork that had been given up

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A fork lost its index. After `begin-again` and an import under its name, the parent's purge exited 0, and the lost log's pack stayed until that name's next `gc`.
- **Cause:** A purge passed over a listed name whose log showed no deletion, as one that had never been a fork.
- **Fix:** It also sweeps and audits such a name if its log has skipped, as every recovered log has.
- **Test:** `TestPurgeTakesTheFilesOfAForkThatWasGivenUp` in `bucketcopy`.
