# SIGHUP left half a clone

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** In 6 of 8 tries.
- **Cause:** Only SIGINT and SIGTERM ended the command in order.
- **Fix:** `kedge clone` takes SIGHUP in the same way, unless it is ignored.
- **Test:** `TestCloneThatIsHungUpLeavesNothing`.
