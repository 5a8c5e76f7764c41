# Under a reused name, readers lost LFS objects to which a change had pointed

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check.](../../reviews/rules-secrets.md)
- **Showed:** Only its uploader could download an object once `gc` had collected its pointer, so nobody else could push that branch again. A pointer with CRLF showed nothing if it came in a bundle, in a fork, or before the name's deletion.
  And one writer's 1,024 such pointers had every later one refused.
- **Cause:** An object is shown while [a pointer to it is stored](../../decisions/lfs-private-uploads.md), and collection did not know that. Pointers of other forms were in a list that only pushes to the reused name itself wrote.
- **Fix:** Collection keeps the pointers of such a repository. The list is gone, and a reader searches the packs.
- **Test:** `TestCollectionTakesNoObjectBackFromReaders` and `TestOddPointerGivesAnObjectHoweverItCame` in `lfs`.
- **Cost:** Such a repository's collection reads its small blobs. So does each server, once, if a reader asks for another's object that has no usual pointer.
