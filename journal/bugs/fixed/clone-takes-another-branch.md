# `kedge clone` mistook odd names

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** For the default branch `release<U+3000>2` it checked out `release`. `-b TAG` of a blob exited 0. It refused `--revision up/x`, `--sparse 'app/[id]'` and a tree with a repeated entry.
- **Cause:** It split at Unicode's spaces; checked a head's type only while trees arrived; and had shorter lists of what is allowed than Git.
- **Fix:** It splits at U+0020, fails if the head leads to no commit, tries all of Git's spellings of a ref, and leaves such a tree to Git.
- **Test:** `TestOddNames`, `TestOddTreesAreLeftToGit`.
