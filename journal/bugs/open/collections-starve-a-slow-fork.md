# Collections in quick succession can starve a fork

2027-01-10. **Open.** Class: broken promise.

- **Found by:** CI. `TestForkOnASlowStoreEndsInTime` failed in about one run of 100.
- **Showed:** At 1 s a write, with a `gc` of the parent every 3 s, a fork took 16 minutes. So it does in 4f1677b3, before upkeep was redesigned, if the fork begins 1 ms later.
- **Cause:** A fork pins the parent's files, and then checks that they are still in use. A collection in between replaces them, so the fork begins again, and may meet the next. In the test, that check and the first collection fell in the same instant, and the check nearly always won.
- **Left:** A fork that has been overtaken could pin all of the parent's files before it chooses any. That was not tried. Routine collections are much farther apart than a few writes.
- **Test:** `TestForkOnASlowStoreEndsInTime` now puts the check 1 ms first. `TestForkThatEveryCollectionOvertakesEndsInTime` puts it 1 ms later, and is expected to fail.
