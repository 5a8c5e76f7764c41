# Collections in quick succession starved a fork

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** CI. `TestForkOnASlowStoreEndsInTime` failed in about one run of 100.
- **Showed:** At 1 s a write, with a `gc` of the parent every 3 s, a fork took 16 minutes. So it does in 4f1677b3, before upkeep was redesigned, if the fork begins 1 ms later.
- **Cause:** A fork pins the parent's files, and then checks that they are still in use. A collection in between replaces them, so the fork begins again, and may meet the next. In the test, that check and the first collection fell in the same instant, and the check nearly always won.
- **Fix:** A fork that has been overtaken pins all of the parent's files, before it chooses any. Its next snapshot is then itself the pin's check, and one swap narrows the pin to that snapshot's files. A purge can still shrink the pin first, and the fork then begins again.
- **Test:** `TestForkOnASlowStoreEndsInTime` has its old timing again, and 13 others across the cycle of collections. `TestForkIsOvertakenOnlyOnce`.
- **Cost:** Sweeps of the parent delete no shareable file while that pin stands: one attempt, or if the server dies, until a collection a minute later. A sweep of format 8 would not heed it, so at level 8 a fork begins again as before.
