# A collection can take a commit that a push was just shown

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The fix of [`collected-base-fails-a-push.sh`](../fixed/collected-base-fails-a-push.md), and an independent check, with `collected-base-fails-a-push-in-a-small-repository.sh`.
- **Showed:** With over 2,048 refs, a writer is still shown the base of its shallow clone though that branch was deleted over a window ago. If a collection comes before its pack, the push is refused once.
  So it is with one ref, if the default branch has since gained 1,024 commits, or the commit was fetched by its id after the deletion.
- **Cause:** The listing searches at most 2,048 refs, events and commits for a ref that reaches the base. When it gives up, it shows the base.
  It walks the default branch twice on that budget, and does not examine a base that was fetched in the last half window.
- **Considered:** To hide the base then would make a push from any old shallow clone upload its whole tree. To retain what is shown would let a writer keep a deleted secret in the repository for good, by asking for listings.
  A routine collection could log that it forgets a dead base, and spare it for one more window. That needs a new rule in the log, and `gc` would have to leave garbage.
- **Test:** `TestBaseThatACollectionMayTakeIsNotShownAmongManyRefs` and `TestBaseThatACollectionMayTakeIsNotShownBehindManyCommits` in `lab/e2e` are expected to fail. None shows the fetch by id.
