# An undo of a waiting change was called landed

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A squash was in a candidate, and a commit that undid it was queued on top. That was reported as landed, and `main` then got what it undid.
- **Cause:** A squash that changes no file of the branch as it is counted as landed. Direct and waiting landings had the same fault.
- **Fix:** Such a squash is refused, by any way of landing, while one of its earlier commits waits to land on the branch.
- **Cost:** One look-up for each commit of a squash that changes nothing.
- **Test:** `TestAnUndoOfAWaitingChangeIsNotCalledLanded` in `api`.
