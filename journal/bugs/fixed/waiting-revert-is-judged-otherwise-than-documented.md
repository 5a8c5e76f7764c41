# A waiting revert landed though a part of its change had come back, or was dropped early

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the check for stale reverts](../../decisions/stale-reverts.md), with `waiting-revert-is-judged-otherwise-than-documented.sh`.
- **Showed:** A change had two files. While its revert waited, one was taken out and brought back, and the revert took it out again. And the revert of a change that removed the last line of a 1 MB file was dropped after 20 commits to that file.
- **Cause:** The check was content with one hunk of one file. It had no excerpt for lines that were removed at a file's start or end, so each version was merged, against 64 MiB.
- **Fix:** A trace now covers every hunk of every file, and an excerpt can be tied to its file's start or end. For a commit that lacks a part, a second merge tells whether the tip has that part again. A part that stays out does not stop the revert.
- **Cost:** Each version of each of the change's files is read, where one quiet file used to spare the others. A commit that needed one merge needs two, each within 64 MiB for all.
- **Test:** `TestRevertIsRefusedIfAndOnlyIfAPartOfItsChangeHasComeBack`, `TestRevertIsRefusedIfOneOfItsFilesHasGoneAndComeBack`, `TestRevertOfALargeFilesLastLineOutlastsSomeCommits` and `TestExcerptsMissAnyHunkThatIsUndone` in `land`.
