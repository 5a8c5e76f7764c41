# An undelete just after the raise to level 7 drops its history

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of upgrades.
- **Showed:** Under a used name it exited 0, with no earlier events.
- **Cause:** The server still went by the level that it had last read.
- **Fix:** It reads the level before it gives a past up.
- **Test:** `TestUndeleteOntoAUsedNameKeepsItsPast` in `maintain`.
