# `kedge repair` succeeded while an LFS object was listed and could not be read

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [a purge that was taken for a loss](verify-overtaken-by-purge.md).
- **Showed:** The store listed an object, and answered its read with 404. A repair from a good copy put nothing back, and ended with status 0. `verify` said only "try again shortly".
- **Cause:** Repair took the object for swept, and left it to a count that comes from a listing too.
- **Fix:** An object that is listed, and is missing or short when it is read, is damaged unless the log has let go of its repository. `verify` names it, and repair puts it back.
- **Test:** `TestLFSObjectThatIsListedAndCannotBeReadIsDamaged` in `maintain`.
