# `--push --follow` deleted again a branch that was restored on the other host

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the fixes to the mirror.
- **Showed:** Within 10 s, each time.
- **Cause:** The follower forgot a ref once it had deleted it, and then took any of its retained values for lag.
- **Fix:** A ref that the host is not known to have had from Kedge counts as lag only if Kedge had its value after the last pass that ended well. That needs no memory for deleted refs.
- **Test:** `TestPushLeavesABranchThatIsRestoredOnTheOtherHost` in `internal/admin`.
