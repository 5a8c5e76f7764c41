# After the upgrade, an amended change was taken for the one that had landed

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix that caused it](landing-without-a-record-lands-again.md), with `upgrade-swallows-an-amended-change.sh`. No release had it.
- **Showed:** 81d06a91 squashed a change, and it was reverted. After the upgrade its amended commit got `Nothing was changed`, or a refusal, and `main` lacked it.
- **Cause:** A copy counted as recorded if it had a row for itself, and that release wrote none. So all its copies were matched by their authors, which amending keeps.
- **Fix:** Three rules narrow that match. A commit with marks is known only by those. A source that was committed [over a minute](fast-clock-relands-after-a-move.md) after the copy is a new one, unless it still has its author's date. And before a match is believed, up to 65,536 rows are searched for one that names the copy.
- **Not chosen:** To drop the match by author, which would let all of an earlier release's landings repeat after a move. To compare the copy's date with the repository's, which a mirror makes wrong.
- **Cost:** The search, once for each stack, and only when an unmarked copy has matched in author and in content.
- **Left:** Among more rows, or after a move, a version that was amended or picked *before* an earlier release landed the change is taken for it. The answer names the copy, and amending again lands it.
- **Test:** `TestUnmarkedCopyStandsOnlyForItsOwnSource` in `land`. `TestLandingIsKnownByItsCommitsWhereNoRecordIs` asked that an amended source be refused after a move. It now asks that it land once, as it does where the record is.
