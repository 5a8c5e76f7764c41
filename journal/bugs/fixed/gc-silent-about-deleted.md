# `kedge repo gc` succeeded, and kept what a deleted repository should have lost

2027-01-05. **Fixed.** Class: security.

- **Found by:** Not recorded for the first case; [an independent check](../../reviews/checked-later-upkeep-fixes.md) found a later one.
- **Showed:** Each of these ended with status 0.
  1. The window of a deletion had passed, but a webhook was behind. All the repository's objects stayed, and so did its LFS objects, which only a purge removes.
  2. The same with a slow clone, once the name was in use again.
  3. A secret's window had passed, and then the repository was deleted. `gc` reported the secret dropped, and an undelete brought it back for every reader.
  4. In a repository that had been undeleted under its own name, the pack with the secret stayed in the bucket until a second `gc`.
  5. As in the third, but the name was in use again, by a push or by an undelete.
- **Cause:** [`held_back`](gc-succeeds-with-secret-kept.md) looked only at the present repository's changes of refs. A deleted one is kept with the packs that it had.
  An undeleted one holds its own earlier files, and holds were looked at only before the collection.
- **Fix:** In the first three the result has `held_back`, with the way out. The third compares the number of objects at the deletion with what is left, so a repeated `gc` says so too.
  A repository's holds on itself are looked at again before the sweep. For the fifth, `gc` marks in each earlier repository that is old enough to have expired objects, and has `held_back` if its last refs do not reach them all.
- **Test:** `TestDeadWebhookHoldsBackNoPurge`, `TestCollectionSaysThatAReaderKeepsAnEarlierRepository`, `TestCollectionSaysThatAnUndeleteWouldBringGarbageBack`, `TestCollectionSaysThatAnEarlierRepositoryHasGarbage` and
  `TestOneCollectionTakesAnUndeletedRepositorysGarbageOutOfTheBucket` in `internal/repo/maintain`.
- **Cost:** `gc` of a deleted repository can exit with status 3. An object that was stored twice counts as garbage there.
  So can `gc` of its name's next repository, until the deletion's window ends, and it takes one more marking. There, garbage that has not yet expired counts too.
