# At level 8, a deleted repository's LFS uploads reached its successor

2027-01-09. **Fixed.** Class: security.

- **Found by:** [An independent check.](../../reviews/rules-secrets.md)
- **Showed:** A repository was deleted during a push, and another subject made a public one of its name. Anyone could download the push's objects from that. The last release refused those uploads.
- **Cause:** [Private keys](../../decisions/lfs-private-uploads.md) need level 9, and the guards that they replace were deleted at every level.
- **Fix:** At level 8, a name takes no upload for an hour after a deletion, unless that is undone. The refusal says to raise the level.
- **Test:** `TestUploadJustAfterADeletionNeedsLevel9` in `lfs`.
