# Where the two hashes meet, a few things take a second step

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An [independent check](../../reviews/sha256-checked.md) of SHA-256 repositories.
- **Showed:**
  - Another Kedge's repository was deleted, and its name came back with the other hash. `kedge mirror --force` did not replace the copy, as it does when the hash is the same. It said to delete the copy, and the next pass then worked.
  - An empty repository that was created with SHA-1 arrived from a move with no hash chosen. One with SHA-256 kept it.
  - Dulwich 1.2 could not push a new ref to a SHA-256 repository. It gives 40 zeros as the old value, beside 64 digits, and is told of a "malformed command".
- **Cause:** No consent lifts the hold of `matchFormats`. A mirror names only SHA-256 when it creates a repository. The zeros are a constant in Dulwich.
- **Left:** Nothing was tried. None of these loses or mixes anything.
- **Test:** None.
