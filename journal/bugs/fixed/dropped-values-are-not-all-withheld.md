# What a mirror had dropped was readable after an undelete, and its LFS objects always were

2027-01-10. **Fixed.** Class: security.

- **Found by:** A reading of [the design](../../decisions/withheld-pack.md), which admitted it.
- **Showed:** After an undelete, any reader who knows a withheld commit's id can fetch it, until the first collection. A reader who knows the SHA-256 of an LFS object that only a dropped value points to can always download it.
- **Cause:** A deletion puts the withheld pack in the list, which is all that an undelete takes. The catalog of LFS objects has no withheld part.
- **Fix:** A deletion notes that its last pack is the withheld one, and an undelete takes it out of the list again. A fork's pins and copies cover it.
  After a collection, each LFS object to which only that pack points gets a mark on its key in the catalog. Only an administrator of all refs then finds it, and nobody does in a later fork. An upload of its content, or an administrator's change that brings its pointer back, ends that.
  A push may have been checked before the mark. The collection took the mark back for those, until [stages replaced that](../../decisions/stages-of-a-withheld-object.md).
- **Not chosen:** To hide an object only while the list has no pointer to it: anyone who can fork could write one. A list of ids in the state: it has no bound.
- **Left:** If a pointer came without its object in the meantime, a value that is back lacks its object until `git lfs push --all`, as the error says.
  A table that `repair` rebuilds has no marks until the next collection.
- **Cost:** A collection that finds such objects reads the small blobs twice more, and writes the catalog anew. In a repository that has had dropped values, an administrator's push with pointers reads the index once more. Both fields are of format 10.
- **Test:** `TestWithheldValuesStayWithheldAcrossAnUndelete` and `TestLFSObjectOfAWithheldValueIsWithheld` in `admin`; `TestPushWhileAnLFSObjectIsBeingWithheldKeepsIt` and `TestWithheldPackOutlastsTheNameThatItWasUndeletedFrom` in `maintain`.
