# A forged mark made a waiting revert end as landed

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the marks](../open/unrecorded-landing-with-its-own-people.md), with `forged-mark-swallows-a-revert.sh`.
- **Showed:** An agent landed a harmless commit from before a bad file, with the mark of an administrator's waiting revert. The revert ended as landed, and the file stayed.
- **Cause:** A marked commit counted if its tree had the source's changes. Any tree from before a change has that change's revert.
- **Fix:** No copy is looked for of a revert that a server has made. Any other copy must have the source's merge base in its history. Otherwise the source is refused, and the reason names the commit.
- **Cost:** Such an agent can still have a revert that Git has made refused, until its sender merges the branch. Where no row is, a repeat is refused, and not called landed, if it was squashed onto a branch that lacked its base.
- **Test:** `TestCopyFromBeforeAChangeDoesNotStandForItsRevert` in `land`.
