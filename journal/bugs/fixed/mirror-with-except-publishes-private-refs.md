# A mirror with `--except` published refs that its source never showed

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** The source became public, and so did the copy, with the private refs outside the patterns.
- **Cause:** Only the mirror's own refs were compared with what the source shows.
- **Fix:** The present and former values of every ref count.
- **Test:** `TestMirrorPublishesNoRefOutsideItsPatterns` in `internal/admin`.
- **Cost:** A copy with work of its own stays private until someone sets `public_read` on it.
