# In an upgrade from format 8, a repeat with the same key gets another answer

2027-01-10. **Open.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/final-check-of-format-9.md).
- **Showed:** A new server's 202 for a waiting landing has the field `source`, and an old one's has not. The position is the same, and the key applies once.
- **Cause:** Each server words the answer anew from the key's record.
- **No fix is possible.** Both f9f247db and 81d06a91 may serve at level 8 beside this release, and they disagree with each other: the first never gives `source`, and the second always does. When a new server answers first, it cannot know which of them will get the repeat.
  To leave the field out at level 8 would only move the fault to the other upgrade, and break programs that follow 81d06a91's manual. It ends with the last server of format 8.
- **Test:** `TestServersOfTwoReleasesGiveAKeyOneAnswer` in `lab/e2e` is expected to fail.
