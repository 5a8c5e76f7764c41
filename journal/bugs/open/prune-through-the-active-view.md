# A prune through the active view, and then `git push --mirror`, deletes the idle refs

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** `git fetch --prune` drops its copies of the refs that the view leaves out, and the push deletes the originals. They can be restored within the window.
  Above 10,000 refs a push's own list is shortened, so `--prune`, `--mirror` and `:` skip refs in silence.
- **Cause:** Git takes a listing for complete.
- **Fix:** A push through the active view is refused if it deletes a branch or a tag that the view leaves out. That covers a view in the remote, in the token and in the settings.
  An independent tester got past that with one deletion, which took the count to 4,096 between the fetch and the push. So idle refs are now guarded above 2,048 branches and tags.
  From format 8 the log remembers that a token has been given a shortened list, even one that may only read: a job can fetch with one token and push with another. The guard then holds at any size. And a push by any URL with no view is refused if it deletes every idle branch, or every idle tag, as a mirror push after a prune does. [A lone deletion passes](../fixed/only-idle-tag-cannot-be-deleted.md).
- **Left:** A stranger's fetch writes nothing, so a public repository where the view has been used only without a token has only the first guard. Nor is a fetch refused if its note cannot be written.
  To guard every large repository would refuse `--mirror` and `--prune` to those who never chose the view. Deletions that bring an idle ref among the 4,096 newest. A push does not say when its client fetched.
  A push without the view, or with `list_all_on_push`, that spares some idle ref, as one that was active at the fetch. A fetch does not say that it prunes, and the push is the same bytes as a deletion that is meant.
  An idle ref that someone uses between the fetch and the push is deleted too, as a new one would be by any host.
  A push's listing does not say that `--prune` will follow, so only a whole list skips nothing, and that is what the view's user has declined.
- **Cost:** To delete an idle ref through the view, fetch it by name first, even if the repository has since become small. To delete all idle refs, push to `URL/only/refs`. A push that deletes waits for a confirmed snapshot before its pack is read.
  A reader's first shortened listing in a repository waits for one entry, for up to 3 s, and turns that guard on for the writers.
- **Test:** `TestPushThroughTheActiveViewDeletesNoRefThatAPruneDropped`, `TestPrunedRefsOutliveAFallToTheActiveViewsSize`. `TestMirrorPushAfterAPruneThroughTheActiveViewDeletesNothing`, `TestPrunedRefsOutliveTheDeletionOfMostOthers`. `TestMirrorPushAfterAReadersPruneDeletesNothing` was seen to fail without the reader's note. `TestMirrorPushAfterAPruneDeletesNothingThoughARefHasFallenIdleSince` is expected to fail.
