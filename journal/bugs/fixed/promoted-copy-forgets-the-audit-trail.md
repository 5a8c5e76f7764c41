# A copy that spanned a raise of the level dropped its audit trail

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `promoted-copy-forgets-the-audit-trail.sh`.
- **Showed:** The level was raised to 9 during the last pass. The promoted copy had level 8 and logs of format 9. Its servers kept no trail, and could not undelete a repository with a queue.
- **Cause:** A pass copied `format/level` only before the indexes, and the trail went by the bucket's level alone.
- **Fix:** Before it writes an index of a newer format than the copy's level, the copier copies the level again. The trail is kept if either the level or the log's own format calls for it, which covers such a copy that format 9 has made. There, `kedge bucket format` ends the rest, as the servers' warning says.
- **Cost:** Two listings and a swap, in the pass that meets a raise.
- **Test:** `TestCopyHasTheLevelOfEachOfItsLogs`, and `TestLogOfANewerFormatThanItsBucketKeepsItsTrail` in `maintain`.
