# A released copy of a hold charged an owner for a stranger's fork

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of [an undone fix](../fixed/parents-loss-stops-forks.md). A part of that fix which stayed caused it.
- **Showed:** An owner asked twice at once for a fork of its own repository, and a stranger forked it too. Once only the stranger needed a pack, it still counted against the owner's limit.
- **Cause:** The losing attempt left the copy of its hold, with all its keys. The count took that for a file that the owner's fork needed.
- **Fix:** A copy decides who is charged only for files that no logged hold covers.
- **Test:** `TestWhatOnlyAStrangerNeedsChargesTheOwnerNothing` and `TestOwnForkStaysCountedWhenItsParentIsPutBack` in `maintain`.
