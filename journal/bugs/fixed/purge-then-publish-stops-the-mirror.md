# A mirror's advice published a purged secret

2027-01-09. **Fixed.** Class: security.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** The source purged a secret and became public between two passes. The next was held back, and the advised `public_read=true` published the secret. This was a regression.
- **Cause:** The hold came before the refs and the bans.
- **Fix:** The pass copies both, keeps the copy private, and fails.
- **Test:** `TestCopyThatStaysPrivateStillTakesBans` in `internal/admin`.
