# Landing a withheld commit got 503 for ever

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `landing-a-withheld-commit-is-503-for-ever.sh`.
- **Showed:** An administrator asked to merge a commit that a mirror had dropped and [a collection had withheld](../../decisions/withheld-pack.md). Each try was told to try again.
- **Cause:** The API resolved the commit among the withheld objects, and a landing reads only the listed packs. An edit's base took the same path if the edit was made as a landing.
- **Fix:** Such a source is brought as a fork's is. An edit that has been checked against such a base goes on from its parent.
- **Cost:** One more lookup, only for an administrator of a repository that has a withheld pack.
- **Test:** `TestOnlyAnAdministratorBuildsOnAWithheldCommit` in `admin`.
