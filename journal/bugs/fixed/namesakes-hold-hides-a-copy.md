# The hold of a namesake hid a good copy, and an undeleted repository was swept away

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the fix for [a stale copy of a hold](copy-vouches-for-swept.md), which caused it.
- **Showed:** A parent's index was put back to before a fork. The fork was deleted, and its name forked again. The first was undeleted under another name, and its server killed just then.
  After the window the parent's sweep deleted its files. With no kill, `verify` called such a fork damaged, and it copied all that it borrowed.
- **Cause:** Any logged hold in the fork's name made it ignore all copies, though that hold was another repository's.
- **Fix:** At first only a hold of the same generation did. A further tester then lost a repository in the same way by the hold of an attempt that was killed.
  So that part of the fix is undone: a logged hold hides no copy, as on dcdfa21.
- **Test:** `TestForkWithADeletedNamesakeOutlastsARollbackOfItsParent` in `server` knows no mechanism.
  `TestForkWithANamesakeIsSoundWhenItsParentIsPutBack` in `maintain`.
