# A fork's change landed after it was force-pushed away

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A contributor force-pushed a file out of the fork's branch, and asked to land that. The withdrawn commit landed as well.
- **Cause:** The wait was named for its commit, and forgot the fork and the branch.
- **Fix:** It keeps both. A server reads the fork just before the change lands, and drops it if the branch has changed or the fork is deleted. A holder's next landing of that branch replaces it at once. The test that deleted a fork under its waiting branch, and expected a landing, now names the commit by its id.
- **Cost:** One read of the fork's index, or two in a queue. While the fork cannot be read the change waits, and so does a candidate that has it. The two logs have no common order, so a force-push in the moment after that read comes too late. It binds from level 10.
- **Test:** `TestAForksChangeIsDroppedWithItsSource` and `TestASilentForkOrParentDropsNoChange` in `api`.
