# A mirror garbled a default branch whose name is not UTF-8

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients.
- **Showed:** The source's `HEAD` moved to a name in Latin-1. The pass exited with 0, and Kedge's default branch was one that does not exist. `--finish` then said that the source was still changing. A new mirror of it could not begin.
- **Cause:** JSON replaced the byte, and the settings had no other way to take a name.
- **Fix:** They take `default_branch_base64`. Mirrors and imports send that for such a name, and a mirror compares the exact bytes.
- **Test:** `TestMirrorCopiesADefaultBranchThatIsNotUTF8` in `internal/admin`.
- **Cost:** A server of an earlier release refuses the field, so such a pass fails there.
