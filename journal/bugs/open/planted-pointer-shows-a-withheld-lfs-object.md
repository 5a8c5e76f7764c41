# A planted pointer shows a withheld LFS object

2027-01-10. **Open.** Class: security.

- **Found by:** [The stages of a withheld object](../../decisions/stages-of-a-withheld-object.md) admitted it.
- **Shows:** A writer who knows a withheld object's SHA-256 and size pushes a pointer to it, and can then download it. That works while a collection is hiding the object. It also works from an administrator's offer of it until the next collection: by a batch of uploads, which Git LFS sends before a push, or by a landing, a restore, or a push that then loses a race.
- **Cause:** In those two stages any stored pointer shows the object, so that no accepted push loses its content. Nothing records who brought a pointer.
- **Fixed in part:** An administrator's push that a confirmed state would refuse is now refused before it offers anything. That costs no storage request.
- **Why the rest stays:** A writer may point to the object until a collection withholds it, so any design has a moment before which a pointer wins. Here that is the collection's second step, and moving it to the first would stop nobody. A batch comes before its push, and does not say which that will be. If it were made to upload the content instead, the object would be shown to all who know its id, with no pointer.
- **Tried:** A mark that was only on or off. It [hid a live object](../fixed/interrupted-gc-hides-a-live-lfs-object.md), and [showed a withheld one to all](../fixed/refused-push-publishes-a-withheld-lfs-object.md). The decision has four options that were not built. One of them, keys in the change's own entry, would close the race, but not the batch.
- **Test:** `TestPlantedPointerShowsNoLFSObjectThatIsBeingWithheld` in `maintain` is expected to fail. `TestPlantedPointerShowsNoLFSObjectThatAnAdministratorFailedToPush` in `admin` has the part that is fixed.
