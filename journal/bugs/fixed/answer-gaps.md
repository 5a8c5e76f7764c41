# A clone that had begun still broke in three ways

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the fixes to objects, fetches and running answers](../../reviews/checked-objects.md).
- **Showed:** A clone of a deleted branch began a second before its window ended, and a collection broke it. So did the deletion of its repository, after a repack or once the window had passed. A bundle of a deleted repository broke at a repack.
- **Cause:** An answer has no mark for its first 5 s. It did not follow its objects into a deleted repository, and giving up a deleted repository did not heed the marks.
- **Fix:** If the window of a deletion or a forced push ended in the last 10 s, `gc` waits for the rest of those before it reads the marks, and a routine collection leaves that window to the next. An answer goes on in the packs that are kept for undeleting, even if the name is in use again, and those stay while it is marked. A `--retain` of under 8 s gets no such allowance.
- **Test:** `TestAnswerThatBeginsAtTheEndOfTheWindowEndsWhole`, `TestAnswerOutlastsItsRepository`, `TestAnswerFromAForkOutlastsItAndItsParent` and `TestBundleOfADeletedRepositoryOutlastsARepack` in `repo/maintain`.
- **Cost:** `gc` reads the index once more, and in a busy repository takes up to 10 s longer.
