# Owners' hooks, cancellations and limits took no position

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of late requests.
- **Showed:** A held copy of `hook add` brought back a deleted hook, one of `landing cancel` dropped a later landing, and one of `limits` put an old limit back. `hook add` for one repository sent no position either.
- **Cause:** The routes took none.
- **Fix:** They take `since`, their lists give a position, and the commands and all three clients send it. A test made from the router now demands a story, or a reason, for every route that changes anything.
- **Cost:** One read for each call. Older servers refuse the parameter, so upgrade them first. An owner's hook is bound only from level 7.
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestSharedHookIsLateOnlyForItsOwnPattern`.
