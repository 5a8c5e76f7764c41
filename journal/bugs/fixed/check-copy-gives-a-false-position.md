# A repeated check was answered with another event's position

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the core.
- **Showed:** The repeat got 201 with the end of the log. A reader of the feed from there missed what the check had caused.
- **Cause:** A copy changes nothing, and took the position at which that was found out.
- **Fix:** It gets the original's position. In format 7 the log calls a copy `Outdated`, so that one which has raced its original is answered in the same way.
- **Test:** `TestCopiesOfACheckGetItsPosition`.
