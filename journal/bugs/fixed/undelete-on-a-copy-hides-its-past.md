# On a copy, a repository that was undeleted under a new name lost its past

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** Every position from before the move got 410, seconds after its push.
- **Cause:** On a copy a new name's log begins with a gap, and the past lay inside it.
- **Fix:** A position in the past is not in that first gap. The past leaves out the deleted log's own gaps, so a position from beyond the copy still gets 410.
- **Test:** `TestUndeleteOnACopyKeepsItsPast`.
- **Cost:** None.
