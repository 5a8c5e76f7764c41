# One amended commit could triple a repository

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `amend-multiplies-a-large-file.sh`.
- **Showed:** A 6 MB file had 60 versions. After the last commit was amended, the bucket and each clone had all of them whole, and no `gc` undid that.
- **Cause:** Git rests the old versions on the newest, which the amend took off the branch. The next seal made each whole, and counted the result as searched.
- **Fix:** [Only the first becomes whole](../../decisions/lost-bases.md), and what a seal adds counts as not searched. One `gc` mends a repository that is already swollen.
- **Test:** `TestSealDoesNotMultiplyTheFilesWhoseBasesItLeavesOut` and `TestGCSlimsASegmentThatHasManyWholeVersionsOfAFile` in `maintain`.
  `TestUpkeepComesToRestWhateverItsThresholds` draws the thresholds at random. Three of its six histories failed before the fix, one with eight times Git's bytes.
- **Cost:** A requested `gc` scans the rows once more, and reads up to 64 blocks.
