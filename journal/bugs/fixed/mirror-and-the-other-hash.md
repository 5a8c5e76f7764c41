# A mirror could not follow a change of hash, and forgot an empty repository's

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An [independent check](../../reviews/sha256-checked.md) of SHA-256 repositories.
- **Showed:** Another Kedge's repository was deleted, and its name came back with the other hash. `kedge mirror --force` did not replace the copy, as it does when the hash is the same. And an empty repository that was created with SHA-1 arrived from a move with no hash chosen.
- **Cause:** No consent lifted the hold of `matchFormats`. A mirror named only SHA-256 when it created a repository.
- **Fix:** Such a source counts as another repository, so `--force` deletes the copy and makes it anew. An empty source's hash is named if it has told one. A mirror of any other host never deletes its target, and still holds.
- **Test:** `TestMoveKeepsTheHashOfAnEmptyRepositoryAndOfASuccessor`.
