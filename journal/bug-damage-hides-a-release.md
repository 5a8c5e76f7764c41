# Damage to a parent's log hid a release from a fork that was put back

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** A developer, while following an independent tester's doubt about the fix for [a parent's loss](bug-parents-loss-stops-forks.md), which caused it.
- **Showed:** A fork gave up part of its hold, and its older index was then put back. While its parent's index was damaged, it acknowledged a push.
  After the repair the parent's sweep deleted its ref table, and it could not be read. With no damage, the push made it safe.
- **Cause:** The copy of a hold keeps all its keys. With the release unreadable, the fork took that copy for a whole hold.
- **Fix:** A fork that cannot read an ancestor's log stores the copy of a new hold, on the packs and tables that it borrows, before it relies on them. The sweeps of earlier builds honour that too.
  As after [any index that is put back](../docs/backup.md#limits-an-index-that-is-put-back-by-hand), a sweep that was already under way can still delete them.
- **Test:** `TestForkThatIsPutBackWhileItsReleaseCannotBeReadIsMadeSafe` in `maintain`.
- **Cost:** Until the repair, each server makes one more write for each replica of such a fork that it uses. After the repair each sweep of the ancestor asks that fork what it uses, for as long as it uses one of those files.
