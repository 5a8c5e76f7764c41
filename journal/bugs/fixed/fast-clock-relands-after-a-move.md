# After a move, a rebased commit from a fast clock landed again

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix that caused it](upgrade-swallows-an-amended-change.md), with `fast-clock-relands-after-a-move.sh`.
- **Showed:** An agent's clock was 5 s fast. 81d06a91 squashed its rebased commit, which was then reverted. After a move its repeat landed.
- **Cause:** A source that was dated after its copy was taken for a new commit, with no allowance.
- **Fix:** The clocks may differ by a minute again.
- **Cost:** Where no row is found, a commit that was amended within a minute of an earlier release's landing is taken for its source.
- **Test:** `TestUnmarkedCopyStandsOnlyForItsOwnSource` in `land`.
