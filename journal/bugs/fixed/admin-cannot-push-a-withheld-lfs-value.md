# An administrator's push could not bring back a dropped value with an LFS file

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](dropped-values-are-not-all-withheld.md). No release had it.
- **Showed:** An administrator fetched a withheld commit by its id, and pushed it to a branch. Git LFS's hook failed with "missing or corrupt local objects", though Kedge had the object.
- **Cause:** A batch of uploads saw nothing withheld, so it asked even an administrator for an object that the push would have brought back.
- **Fix:** An administrator's batch does not ask for a withheld object, unless the repository already serves a pointer to it. A push need not bring that pointer, so only an upload then ends the mark.
- **Not chosen:** Never to ask an administrator: `git lfs push --all` would no longer mend that case. To end the mark in the batch: a push that then failed would have shown the object to all readers.
- **Cost:** Only in a repository with a withheld pack, and for an administrator's batch: a second look in the catalog. If that finds an object, a search for odd pointers, which each pack remembers.
- **Test:** `TestLFSObjectOfAWithheldValueIsWithheld` in `admin`.
