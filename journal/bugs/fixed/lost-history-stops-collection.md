# A lost file of events stopped checkpoints, and collections for good

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/fixes-at-the-limits-checked.md), as a lead.
- **Showed:** The store lost a `history` file, and no copy had it. The next checkpoint failed, and so did each `gc`, even after the window.
- **Cause:** A checkpoint merges the last small file of events into its own. A collection reads the events since the last one, to skip the packs that are clean, and so never came to expire them.
- **Fix:** A checkpoint leaves a lost file as it is. A collection that cannot read those events skips no pack.
- **Left:** Within the window a collection still fails, since only those events say which old values it must keep.
- **Cost:** None.
- **Test:** `TestLostHistoryHoldsUpCollectionOnlyForItsWindow` in `maintain`.
