# A revert with nothing to undo waited for ever

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** With `wait_for_checks` it became a landing of the branch's own tip, which no CI reports on. So did a landing of a branch that had been merged.
- **Cause:** Only Git's repeats were settled before a wait began.
- **Fix:** The answer says `unchanged`, and the servers end the wait at once, whatever its checks say. It is still a 202 with an end in the feed, so a program that follows it goes on working.
- **Cost:** None. It binds from level 10.
- **Test:** `TestALandingWithNothingToDoNeedsNoChecks` in `api`.
