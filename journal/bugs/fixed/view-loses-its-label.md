# Under a view with `|` or `{`, Git said "rejected" of a push that was made

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [a push that had no position](helper-push-has-no-position.md).
- **Showed:** A proxy sent the POST to `/only/a|b*` twice. Git said `[remote rejected]`, and the branch was made.
- **Cause:** The label is spelled in escapes, and was read from a path that Go escapes anew if it has such a character.
- **Fix:** It is read from the path as it arrived.
- **Test:** `TestCopyOfAPushThroughAViewIsToldFromARival` in `lab/e2e`.
