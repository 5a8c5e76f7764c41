# A fork passed its owner's limit of refs

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** An owner with `refs=10` got a fork with 501.
- **Cause:** Only what an entry adds was checked, and a fork shares its refs.
- **Fix:** They are checked against the owner's limit. They still do not count for the token, or five forks of a monorepo would use up its day. An undelete is not checked, so that a mistake can be undone.
- **Test:** `TestForkIsWithinItsOwnersLimitOfRefs` in `lab/e2e`.
