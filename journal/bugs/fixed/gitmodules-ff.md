# The byte 0xff hid a hostile submodule from the check

2027-01-05. **Fixed.** Class: security.

- **Found by:** Known from an earlier round.
- **Showed:** A `.gitmodules` with that byte passed, though Git on x86 reads an unsafe setting in it.
- **Cause:** Where `char` is signed, Git takes the byte for the end of the file, and yet goes on.
- **Fix:** The file is checked as each kind of build reads it.
- **Test:** `TestSubmoduleSettingsAreCheckedAsEveryGitReadsThem` in `git`.
