# A folder's next page was empty after a deletion, and a short prefix listed every ref

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** If the last entry of a page was deleted, the next page was empty and looked like the end. `refs?prefix=re` listed
  all refs, tags too.
- **Cause:** A page resumed at the cursor's name, if it met it. Any start of `refs/` passed for a full name.
- **Fix:** A page resumes by Git's order. Only a prefix that starts with `refs/` is a full one.
- **Test:** `TestFolderPageResumesAfterAnEntryThatHasGone` and `TestPrefixThatOnlyLooksLikeRefsIsOfBranches` in
  `internal/server/api`.
- **Cost:** The `next` of a page that ends with a folder now ends with a slash.
