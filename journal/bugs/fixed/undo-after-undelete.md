# A force-push cannot be undone once its repository has been deleted and the name used again

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** A force-push, a deletion and an undelete, or a push to the name, all came within the window. `repo restore`, `log` and `export --at` no longer reached what the force-push had replaced, which breaks `undo`.
  While the name was deleted, `export --at` did. The refusal advised an undelete, which gives only the refs at the deletion.
- **Cause:** Only events have the old values of refs, and the entry that begins a repository drops those of the name's last one. A deleted repository keeps its packs, but no events. The first collection of its undeleted self then drops the objects too.
- **Fix:** A deletion records its first retained position, and the log keeps the events from there for as long as it can be undeleted. An undelete holds those segments, as it does the packs,
  and the new repository has them as its *past*, each cut to the deleted repository's positions. Readers and the collector see the past before the repository's own events, and it expires like them.
  A successor's readers see neither. Under a name that was never used, the log first skips to the deletion's position, as an import's does, so that positions keep their meaning.
- **Tried:** In format 4, keeping the events with no new field. A deletion did not record how far they had expired, so nothing would have shown a gap.
- **Not tried:**
  - Copying the segments. A day at 250 pushes a second is 21 million events, and an undelete would no longer be instant.
  - Renumbering the events for another name. A position that was noted before the deletion would then name other refs.
- **Cost:** A deleted repository's events stay in the bucket for its window. Under a name that another repository has had, the positions are taken, and the history is left behind.
  So it is if format 4 logged the deletion and the name has been used since. Each undelete in a window adds a segment to every later deletion's record.
- **Test:** `TestForcePushCanBeUndoneAfterAnUndelete` in `admin`; `TestUndeletedRepositoryKeepsItsPastForTheWindow` and `TestPastOutlivesTheLogThatItCameFrom` in `maintain`.
