# A mirror published a private history that had left its log, and not its packs

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** A commit was force-pushed away over a window before the source was collected and made public. The copy became public too, and served it.
- **Cause:** Only retained events were compared with the source. A routine collection expires those, and leaves some garbage.
- **Fix:** The copy is fully collected before it is published, and stays private while that holds anything back.
- **Test:** `TestCopyIsCollectedBeforeItIsPublished` in `internal/admin`.
- **Cost:** That pass waits for the collection, and so do the repository's next refs.
