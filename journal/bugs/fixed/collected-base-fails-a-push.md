# A collection took a commit that a push had just been shown

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `collected-base-fails-a-push.sh`.
- **Showed:** An agent had a shallow clone of a branch that was deleted over a window ago. A `gc` ran during its `pre-push` hook, and the push was refused for missing objects. The same push then succeeded.
- **Cause:** A writer was shown the commits of its shallow fetches for as long as they were stored, but nothing retains those.
- **Fix:** One that was fetched over half a window ago is shown only if some ref has reached it since then. [A large repository cannot tell](../open/collected-base-among-many-refs.md).
- **Test:** `TestBaseThatACollectionMayTakeIsNotShown` and `TestBaseThatIsRetainedIsShownThoughItsBranchIsDeleted` in `lab/e2e`.
- **Cost:** The listing for such a writer walks up to 2,048 commits. A push from a branch that was deleted over half a window ago uploads its whole tree.
