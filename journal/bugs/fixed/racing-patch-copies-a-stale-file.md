# A patch that raced other commits copied a stale file

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `racing-patch-copies-a-stale-file.sh`.
- **Showed:** On a busy branch, 17 of 20 commits whose patch copied a file had an older content than their parent, or a file that the parent had deleted. Each got 201.
- **Cause:** Such a commit is drafted on an earlier tip, and its patch was applied again only if a path that it writes had changed. A copy's source is only read.
- **Fix:** The sources of copies are compared too.
- **Test:** `TestPatchCopiesWhatItsParentHas`.
- **Cost:** A patch that has lost a race is parsed once more, even if none of its paths has changed.
