# After a move, a source with one more commit brought a reverted change back

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A change was squashed and reverted, and the repository was exported and imported. Its agent added a commit, and all of it landed. So did a plain repeat, if the agent's clock was two minutes fast.
- **Cause:** Only a copy of the whole source was looked for, and one that seemed older than its source was passed over.
- **Fix:** A copy of an earlier commit gets the refusal that its row would. A source that is dated after its copy may have been amended, so it was refused. [It now lands](upgrade-swallows-an-amended-change.md), unless a mark or its own two dates show that it is the original.
- **Cost:** None now.
- **Test:** `TestLandingIsKnownByItsCommitsWhereNoRecordIs` in `lab/e2e`.
