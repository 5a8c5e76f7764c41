# A prune through the active view, and then `git push --mirror`, deletes the idle refs

2027-01-09. **Open.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** `git fetch --prune` drops its copies of the refs that the view leaves out, and the push deletes the originals. They can be restored within the window.
  Above 10,000 refs a push's own list is shortened, so `--prune`, `--mirror` and `:` skip refs in silence.
- **Cause:** Git takes a listing for complete.
- **Left:** Nothing has been tried. The push is the same bytes as a deletion that is meant.
- **Test:** `TestMirrorPushAfterAPruneThroughTheActiveViewDeletesNothing` is expected to fail.
