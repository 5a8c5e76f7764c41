# A force-push cannot be undone once its repository has been deleted and the name used again

2027-01-06. **Open.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** A force-push, a deletion and an undelete, or a push to the name, all came within the window. `repo restore`, `log` and `export --at` no longer reached what the force-push had replaced, which breaks `undo`.
  While the name was deleted, `export --at` did. The refusal advised an undelete, which gives only the refs at the deletion.
- **Cause:** Only events have the old values of refs, and the entry that begins a repository drops those of the name's last one. A deleted repository keeps its packs, but no events. The first collection of its undeleted self then drops the objects too.
- **Fix:** None for the bug. The refusal now says what an undelete gives, and names a way round: a new undelete has all the deleted packs until it is first collected, so Git can fetch the commit by its id. A clone or a webhook's delivery may have that.
- **Tried:** Keeping the events of recoverable repositories in the successor's state, as is done for a webhook that is behind. That needs no new field, and passed the simulation, but was not kept:
  - It fails `TestNameIsUsedAgainWithNothingOfTheOldRepository`, which guards `successor`.
  - It is not enough to answer from. A server of an earlier build drops those events at its next checkpoint, and a deletion does not record how far they had expired. By reading, a segment that is kept for a still earlier repository can then leave a gap, and nothing shows one. An export would have refs that never existed together.
  - `repo restore` would also need every collection of the undeleted repository to keep those values, which an earlier build's would not.

  A sound fix stores the segments and their oldest position with the deletion, and hands them to the undeleted repository. That is a new format, which earlier builds would refuse after any deletion.
- **Test:** `TestForcePushCanBeUndoneAfterAnUndelete` in `admin`, expected to fail. It also follows the way round.
