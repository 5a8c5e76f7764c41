# A mirror took another folder than Git, itself, or patterns that match nothing

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the mirror.
- **Showed:** `../old`, from a folder behind a symbolic link, was another repository than `git ls-remote` listed. A mirror of itself, and a `--finish` with a mistyped `--only`, exited with 0.
- **Cause:** `..` was removed as text, and the other two were not checked.
- **Fix:** `..` is resolved by the system, for an import's bundle too. The others are refused; `--push` only warns of `--only`, since it is often started before the branches exist. A plain URL that reaches the same repository under another host name is not noticed.
- **Test:** `TestMirrorTakesDotDotAsTheSystemDoes`, `TestMirrorRefusesArgumentsThatCannotBeMeant` in `internal/admin`.
- **Cost:** None.
