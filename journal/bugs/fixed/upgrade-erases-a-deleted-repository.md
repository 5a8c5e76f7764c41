# In an upgrade, an old server erased a deleted repository after one window

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `upgrade-erases-a-deleted-repository.sh`.
- **Showed:** A new server deleted a repository, and promised seven windows. The sweep of a server of format 8 erased it after one.
- **Cause:** Only the collector knew the number seven, and at level 8 the entry is the old one.
- **Fix:** An old collector keeps all that was retained when a running clone began. So at level 8 a deletion first stores such a mark, dated seven windows ahead. New collectors ignore it, and remove it when its time is up or the level is raised. The mark alone failed the script: a new server's collection let the deletion's position expire, and the old one then erased it whatever was marked. So at level 8 that position does not expire either. To refuse deletions beside an old server would have stopped a platform's cleaning up for the whole upgrade, and not have covered going back. A deletion that an old server itself answers still has that release's one window, as `deletion-through-an-old-server-is-erased-early.sh` showed. No new server need see it before it is erased, so no fix is possible, and the changelog says so.
- **Test:** `TestOldServerKeepsARepositoryThatANewOneHasDeleted` in `lab/e2e`.
- **Cost:** At level 8, two reads and a write before each deletion. Until the mark goes, an old server collects nothing under that name, even of a successor.
