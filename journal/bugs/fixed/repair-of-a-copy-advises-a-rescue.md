# `repair` of an unused copy advised only a rescue, for a table that it can write again

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the fixes to upkeep, on 0790c5c4.
- **Showed:** The same repair succeeds once a server has started on the copy, but nothing said so.
- **Cause:** A repair logs nothing on an unused copy, and so reported a plain loss.
- **Fix:** It says what to do.
- **Test:** `TestRepairOfACopyLeavesItsLogsAlone`. It fails without the fix.
