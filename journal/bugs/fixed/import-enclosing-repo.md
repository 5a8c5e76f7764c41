# Given a folder that is no repository, an import published the one around it

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** An empty folder inside a private work tree was imported into a public repository, which then had all of that tree.
- **Cause:** Git searches the folders above.
- **Fix:** The folder must be a repository, or have one as its `.git`.
- **Test:** `TestImportRefusesASourceThatItCannotReadWhole` in `internal/admin`.
