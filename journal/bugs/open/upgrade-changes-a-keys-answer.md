# In an upgrade from format 8, a repeat with the same key gets another answer

2027-01-10. **Open.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/final-check-of-format-9.md).
- **Showed:** A new server's 202 for a waiting landing has the field `source`, and an old one's has not. The position is the same, and the key applies once.
- **Cause:** Each server words the answer anew from the key's record.
- **Left:** Not reached. It ends with the last server of format 8.
- **Test:** `TestServersOfTwoReleasesGiveAKeyOneAnswer` in `lab/e2e` is expected to fail.
