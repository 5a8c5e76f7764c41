# A patch could join two lines, or overwrite a file that it did not match

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A patch that left its last line without a newline was applied to a file that went on after it. `a`, `b` became `zb`, with 201. A patch that compared two paths,
  as `git diff --no-index` does, overwrote the second unread and kept the first, which Git moves. One for a file was applied to a link.
- **Cause:** Only the lines that a hunk names were compared.
- **Fix:** Two lines are never joined, and a link is not taken for a file: both are conflicts, as in `git apply`. Two paths with no rename or copy are refused.
- **Test:** `TestPatchForAnotherFileIsRefused` in `internal/server/api`.
- **Cost:** None. Unlike `git apply`, a hunk with no context on one side still need not be at that end of the file.
