# Damage to a parent's log hid a release from a fork that was put back

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** A developer, while following an independent tester's doubt about the fix for [a parent's loss](../fixed/parents-loss-stops-forks.md), which caused it.
- **Showed:** A fork gave up part of its hold, and its older index was then put back. While its parent's index was damaged, it acknowledged a push.
  After the repair the parent's sweep deleted its ref table, and it could not be read. With no damage, the push made it safe.
- **Cause:** The copy of a hold keeps all its keys. With the release unreadable, the fork took that copy for a whole hold.
- **Fix:** It was ended by [undoing the fix that caused it](../fixed/parents-loss-stops-forks.md). The push is refused until the repair, and the first one after that makes the fork safe.
  A first fix stored the copy of a new hold. That [lost data too](renewed-copy-vouches-for-swept.md), and went with it.
- **Test:** `TestForkThatIsPutBackWhileItsParentIsDamagedLosesNoCommit` in `server` knows no mechanism.
  `TestForkThatIsPutBackWhileItsReleaseCannotBeReadIsMadeSafe` in `maintain`.
- **Cost:** The older bug is open again.
