# A seal that is too costly is left out

2027-01-10. **Open.** Class: broken promise.

- **Found by:** A reading of [the design](../../decisions/lost-bases.md), which admitted it.
- **Showed:** Large files that have nothing in common but a base on another branch can put a seal over its budget. It is tried again every ten minutes, and until it passes, clones get the newer history without a segment. Collections go on, and no answer is wrong.
- **Cause:** A segment cannot hold a base that its tip does not reach, so each such file must be made whole.
- **Left:** That entry has the options. A larger budget would multiply the stored bytes.
- **Test:** `TestSealOverItsBudgetIsMadeInTheEnd` in `maintain` is expected to fail. It lowers the budget, and does not build such files.
