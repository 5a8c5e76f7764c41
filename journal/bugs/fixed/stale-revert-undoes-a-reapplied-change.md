# A waiting revert took out a change that had been brought back

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A revert's check hung, so it was asked for again, and that one landed. The change was brought back. When the first check ended, it was reverted once more.
- **Cause:** Each copy of a revert has a source of its own. They were told apart from other changes only until the wait began.
- **Fix:** The log knows which commit a revert undoes, and ends all that wait for the same one when any lands. A stack or a step of a queue lands one of them at most.
- **Cost:** One more row for each revert while it waits. It binds from level 10.
- **Test:** `TestARevertEndsWhenAnotherOfItsCommitLands` and `TestOneStepOfAQueueLandsOneRevertOfACommit` in `api`.
