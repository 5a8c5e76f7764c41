# A planted pointer shows a withheld LFS object

2027-01-10. **Open.** Class: security.

- **Found by:** [The stages of a withheld object](../../decisions/stages-of-a-withheld-object.md) admitted it.
- **Shows:** A writer who knows a withheld object's SHA-256 and size pushes a pointer to it, and can then download it. That works while a collection is hiding the object, and from an administrator's attempt to push it until the next collection.
- **Cause:** In those two stages any stored pointer shows the object, so that no accepted push loses its content. Nothing records who brought a pointer.
- **Tried:** A mark that was only on or off. It [hid a live object](../fixed/interrupted-gc-hides-a-live-lfs-object.md), and [showed a withheld one to all](../fixed/refused-push-publishes-a-withheld-lfs-object.md). The decision has four options that were not built.
- **Test:** `TestPlantedPointerShowsNoLFSObjectThatIsBeingWithheld` in `maintain`, and `TestPlantedPointerShowsNoLFSObjectThatAnAdministratorFailedToPush` in `admin`, are expected to fail.
