# `kedge clone URL ../x` cloned elsewhere after a symbolic link

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** In a folder that was reached through a link, `../x` did not exist afterwards.
- **Cause:** `filepath.Abs` joins `$PWD`, and removes `..` as text.
- **Fix:** The folder is made by the path as given, and only then resolved.
- **Test:** `TestPathsMeanWhatTheyDoToGit`.
