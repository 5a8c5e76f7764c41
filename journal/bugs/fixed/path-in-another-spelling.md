# A patch with no prefixes committed `src/new.py` as `new.py`

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check. Reading the parser, and comparing with stock Git on generated inputs, found the rest.
- **Showed:** Each name of a `diff.noprefix` patch lost its first folder. Lines beyond a hunk's count were dropped, and a patch from `$(git diff)` lost its file's last newline. The history of `./src` or `*.py` was empty, that of `.` had commits that change nothing, and that of `src/` had those of a file `src`. A tag's short id and `^{}` were not found.
- **Cause:** The patch parser cuts one folder off any name, and passes over what it does not understand. A log compared paths name by name, as they were spelled.
- **Fix:** The parser's result is checked against the text, in `compose/patchtext.go`. Reads resolve a path as Git does, and refuse a pattern. A patch with no prefixes is refused rather than guessed at, since `a/x b/x` can be read both ways.
- **Test:** `TestGeneratedPatchesApplyAsInGit`, `TestPatchAsItIsPastedOrTyped`, `TestGeneratedHistoryIsReadAsInGit` and `TestPathInAnotherSpellingIsNeverMisread`, in `api`. Give `-seed N` for other inputs.
