# A waiting revert lands though a part of its change came back, or is dropped early

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** An independent check of [the check for stale reverts](../../decisions/stale-reverts.md), with `waiting-revert-is-judged-otherwise-than-documented.sh`.
- **Showed:** A change had two files. While its revert waited, one was taken out and brought back, and the revert took it out again. And the revert of a change that removed the last line of a 1 MB file was dropped after 20 commits to that file.
- **Cause:** `checkHasChange` is content with the trace of one file. `excerptOf` has no excerpt for lines that were removed at a file's start or end, so each version is merged, against 64 MiB.
- **Not tried:** To ask for every trace. That takes one for each hunk of each file, and a merge that finds a hunk undone does not say so. An excerpt that is anchored at the file's start or end would mend the second case.
- **Remedy:** Cancel a waiting revert before you bring back a part of its change. Ask again for one that is dropped.
- **Test:** `TestRevertIsRefusedIfOneOfItsFilesHasGoneAndComeBack` and `TestRevertOfALargeFilesLastLineOutlastsSomeCommits` in `land` are expected to fail.
