# A landing garbled a commit in Latin-1, and two files were listed under one name

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A squash copied a commit's bytes and dropped its `encoding` header. A rebase put a committer in UTF-8 under that header. Names that differed in a byte that is not UTF-8 were the same in every answer.
- **Cause:** Git's text was taken to be UTF-8.
- **Fix:** `charset.ParseCommit` recodes a commit for reads and landings. A rebase or a squash of one that cannot be recoded is refused. Other bytes travel in a second field, in base64. Escaping them in the field itself, as Git quotes paths or as Python's lone surrogates do, would have changed what present clients read.
- **Test:** `TestEncodedCommitsAreReadAndLandedAsInGit`, for 28 names of encodings, and `TestBytesThatAreNotUTF8AreExactOnEveryRoute`, in `api`.
