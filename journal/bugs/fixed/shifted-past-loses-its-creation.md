# A first push is no creation after an undelete under a used name

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the fixes to purges.
- **Showed:** No event of the feed had `created`.
- **Cause:** The past had been moved to later positions, and the position of its birth had not.
- **Fix:** The feed moves that too.
- **Test:** `TestFirstPushIsStillTheCreationUnderANameThatHasBeenUsed` in `admin`.
