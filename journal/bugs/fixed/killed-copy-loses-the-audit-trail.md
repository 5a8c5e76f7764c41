# A copier that was killed left a hole in the audit trail

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `killed-copy-loses-the-audit-trail.sh`.
- **Showed:** After a collection, a pass was killed and the copy promoted. Its trail lacked changes from before the copy's time.
- **Cause:** A pass copied `audit/` last. An index that had given its events up replaced one that had them. A busy repository, which is copied between passes, was in that state for longer.
- **Fix:** After it has read an index, and before it writes that, the copier gives the copy all files of that name's trail, and then their notes.
- **Cost:** Four listings, or more in a long trail, for each changed repository that has ever given events up. Between passes they are made only if it has given up more.
- **Test:** `TestCopyHasTheWholeTrailAfterEveryWrite`.
