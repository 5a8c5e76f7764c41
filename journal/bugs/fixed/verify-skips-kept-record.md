# `verify` passed a damaged record whose bytes the index still had

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the door's test, three late fixes, and the tests that promises name](../../reviews/checked-door-and-named-tests.md).
- **Showed:** In an independent check, a quiet repository's index kept its last record, as it does on a slow store. One byte of that record's file was changed in the bucket.
  A cold `verify` passed. After two more pushes no cold server could read the repository, and only a backup could repair it.
- **Cause:** `verify` left out every record whose bytes the index has, since its file need not exist yet. A committer only looks that such a file is there, and then drops the bytes.
- **Fix:** `verify` reads those files too. One that is missing is still no damage. One with other bytes is, and `kedge repair` puts it back from the index.
  A committer [now reads them too](push-drops-a-good-record.md).
- **Test:** `TestVerifyFindsDamageToEveryFileOfTheLatestCommits` in `server` knows no mechanism.
  `TestVerifyFindsDamageToARecordThatTheIndexKeeps` in `maintain`.
- **Cost:** `verify` makes a read for each such record, of under 64 KiB in all.
