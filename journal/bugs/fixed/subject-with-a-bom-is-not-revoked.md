# A subject that was read with a byte-order mark was not revoked

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `subject-with-a-bom-is-not-revoked.sh`.
- **Showed:** A list of leavers was saved as UTF-8 with a mark. Each command exited with 0, and the first subject could still push.
- **Cause:** Only ASCII space around a subject was refused.
- **Fix:** The server refuses any control or format character, the character that stands for a bad byte, and any space, quote or separator at either end. The error shows the character. It strips nothing, since a minter may have read the same file.
- **Test:** `TestSubjectsTokensEndOnEveryServer` in `lab/e2e`.
- **Cost:** A subject that really has such a character needs `--exact`.
